package branch

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// A batch is a duplicate only if it has the very same contents, so each encoding must give the same keys.
func TestBatchesMayHaveAByteOrderMark(t *testing.T) {
	n, batch := start(t), 0
	for mediaType, text := range map[string]string{
		typeTSV:  "key\trequests\r\n" + strings.Repeat("/café/🌳\t3\r\n", 1000),
		typeJSON: `{"updates": [{"key": "/café/🌳", "requests": 3}]}` + "\r\n",
	} {
		batch++
		send := func(e encoding.Encoding) string {
			body, err := e.NewEncoder().String(text)
			check(t, err)
			return call(t, n, "POST", fmt.Sprint("/v1/updates?producer=p&batch=", batch), mediaType, strings.NewReader(body))
		}
		want(t, send(unicode.UTF8), "200", `"duplicate":false`)
		want(t, send(unicode.UTF8BOM), "200", `"duplicate":true`)
		for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
			want(t, send(unicode.UTF16(order, unicode.UseBOM)), "200", `"duplicate":true`)
			want(t, send(unicode.UTF16(order, unicode.IgnoreBOM)), "400", "UTF-16 with no byte-order mark")
		}
	}
	want(t, post(t, n, "", "\ufeffkey\trequests\n/caf\xe9\t1\n"), "400", "UTF-8")
}

package branch

import (
	"net/http"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestABadAccountOfLinesIsRefused(t *testing.T) {
	for _, texts := range [][]string{
		{""}, {"{}", "{}"}, {"{} {}"}, {`{"gap":[]}`}, {`{"ended":[2,1]}`}, {`{"ended":[-1,1]}`}, {`{"ended":[1]}`}, {`{"strays":[1,1]}`},
		{`{"ended":"2027-01-01T00:00:00Z"}`}, {`{"gaps":[{"since":2,"until":1}]}`}, {`{"gaps":[{},{},{},{},{},{},{},{},{}]}`},
	} {
		if lines, err := readLines(http.Header{client.LinesHeader: texts}); err == nil {
			t.Errorf("%q is read as %v", texts, lines)
		}
	}
}

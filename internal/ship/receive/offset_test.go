package receive

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

func parsedTime(line []byte) time.Time {
	parser, _ := accesslog.NewParser(accesslog.Rules{Counters: []string{"requests"}})
	for r := range parser.Records(line) {
		return r.Ended
	}
	return time.Time{}
}

// In each form, STAMP is when the collector read the line, SECOND is the line's own, and NAME is that of the offset.
func TestARecordThatIsReadAgainIsARepeatInEveryForm(t *testing.T) {
	const (
		combined = `10.0.0.7 - - [08/Jan/2027:06:00:0SECOND +0000] "GET /a HTTP/1.1" 200 1`
		caddy    = `{"ts":179938800SECOND.5,"logger":"http.log.access","msg":"handled request","request":{"method":"GET","host":"a.example","uri":"/a"},"size":1,"status":200}`
		parsed   = `"2027-01-08T06:00:0SECONDZ","url":"/a","status":200,"bytes":1`
		front    = `{"date":179939000STAMP.5,"file":"a.log","NAME":200,`
	)
	otlp := func(line string) string {
		return fmt.Sprintf(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"179939000STAMP000000000",`+
			`"attributes":[{"key":"NAME","value":{"intValue":200}}],"body":{"stringValue":%q}}]}]}]}`, line)
	}
	for _, form := range []string{
		front + fmt.Sprintf(`"log":%q}`, combined), front + fmt.Sprintf(`"log":%q}`, caddy), front + fmt.Sprintf(`"line":%q}`, combined),
		front + `"time":` + parsed + "}", `{"NAME":200,"timestamp":` + parsed + "}", otlp(combined), otlp(caddy),
	} {
		for _, name := range []string{"treetop_offset", "log.file.record_offset", "log.record.uid"} {
			m, _, err := OpenMemory(t.TempDir(), Position{}, func(string, []byte, int64) error { return nil })
			if err != nil {
				t.Fatal(err)
			}
			decode, at := decodeLines, Position{}
			if strings.Contains(form, "resourceLogs") {
				decode = decodeOTLP
			}
			for stamp, c := range []struct {
				second  string
				wantNew int
			}{{"1", 1}, {"1", 0}, {"2", 1}} {
				body := strings.NewReplacer("STAMP", fmt.Sprint(stamp), "SECOND", c.second, "NAME", name).Replace(form)
				header := http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {fmt.Sprint(stamp)}}
				sorted, err := m.Sort([]*Request{newRequest(header, []byte(body), "", decode)}, at, Past{}, parsedTime)
				if n := bytes.Count(sorted.New, []byte{'\n'}); err != nil || n != c.wantNew {
					t.Errorf("%s gives %d new lines, %v", body, n, err)
				}
				m.Keep(sorted, &at)
			}
		}
	}
}

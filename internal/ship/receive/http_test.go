package receive

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A receiver is a listener whose inbox a test empties, in a shipper's place.
type receiver struct {
	*testing.T
	inbox *Inbox
	url   string
}

func newReceiver(t *testing.T, tokens string) receiver {
	server, err := httpapi.Listen(httpapi.Config{Addr: "127.0.0.1:0", Tokens: tokens}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	r := receiver{t, NewInbox(), server.URL()}
	r.inbox.Mount(server)
	var running sync.WaitGroup
	running.Go(func() { _ = server.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return r
}

// post returns the reply's status, and what reached the inbox, if anything did.
func (r receiver) post(path string, header http.Header, body []byte, isStored bool) (status int, taken *Request) {
	replied := make(chan int)
	go func() {
		defer close(replied)
		request, _ := http.NewRequest(http.MethodPost, r.url+path, bytes.NewReader(body))
		request.Header, request.Close = header, true
		if reply, err := http.DefaultClient.Do(request); err == nil {
			reply.Body.Close()
			replied <- reply.StatusCode
		}
	}()
	select {
	case status = <-replied:
		return status, nil
	case <-r.inbox.Arrived():
	}
	requests, _ := r.inbox.Take()
	r.inbox.Answer(isStored)
	return <-replied, requests[0]
}

// counts returns what a request's records count, with their times, and how many have different sums.
func counts(t *testing.T, r *Request) string {
	parser, _ := accesslog.NewParser(accesslog.Rules{Counters: []string{"bytes_saved", "bytes_missed"}})
	var all []string
	sums := map[xxh3.Uint128]bool{{}: true}
	for _, record := range r.Records {
		sums[record.Sum] = true
		for line := range parser.Records(record.Line) {
			all = append(all, fmt.Sprint(line.Key, line.Values, line.Cause, line.Ended.UTC().Format(time.DateTime)))
		}
	}
	if err := parser.Settle(); err != nil {
		t.Error(err)
	}
	return fmt.Sprint(all, len(sums)-1)
}

func TestWhatRealCollectorsSent(t *testing.T) {
	const aHit, aMiss = "shop.example/a?v=1&w=2[1000 0] <nil>2027-01-08 06:00:00", "shop.example/caf%C3%A9[0 70] <nil>2027-01-08 06:00:00"
	r := newReceiver(t, "")
	for name, sums := range map[string]int{
		"otelcol-protobuf": 3, "otelcol-json": 3, "otelcol-parsed": 3, "fluent-bit-lines": 3, "fluent-bit-defaults": 0, "fluent-bit-otlp": 0,
	} {
		text, err := os.ReadFile("testdata/" + name + ".http")
		if err != nil {
			t.Fatal(err)
		}
		sent, _ := http.ReadRequest(bufio.NewReader(bytes.NewReader(text)))
		body, _ := io.ReadAll(sent.Body)
		status, taken := r.post(sent.URL.Path, sent.Header, body, true)
		if got := counts(t, taken); status != http.StatusOK || got != fmt.Sprint([]string{aHit, aHit, aMiss}, sums) {
			t.Errorf("%s gives %d and %s", name, status, got)
		}
	}
}

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return packed.String()
}

func TestFormsOfABody(t *testing.T) {
	const (
		record   = `{"time":"2027-01-08T06:00:00Z","url":"/a","status":200,"bytes":70,"cache":"MISS"}`
		envoy    = `[2027-01-08T06:00:00.000Z] "GET /a HTTP/1.1" 200 - 0 70 0 0 "-" "-" "-" "-" "10.0.2.1:80"`
		one, two = "[/a[0 70] <nil>2027-01-08 06:00:00] ", "[/a[0 70] <nil>2027-01-08 06:00:00 /a[0 70] <nil>2027-01-08 06:00:00] "
		json     = "Content-Type: application/json"
	)
	indented := strings.ReplaceAll(record, ",", ",\r\n  ")
	otlp := func(record string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + record + `]}]}]}`
	}
	r := newReceiver(t, "")
	for i, c := range []struct {
		path, header, body string
		status             int
		want               string
	}{
		{"lines", "", envoy + "\r\n\n" + record, 200, two + "0"},
		{"lines", json, "\uFEFF" + record + "\n" + record + "\n", 200, two + "0"},
		{"lines", json, indented, 200, one + "0"},
		{"lines", json, fmt.Sprintf(" [\n%s, %q]\n", indented, envoy), 200, two + "0"},
		{"lines", "Content-Encoding: gzip", gzipped(record), 200, one + "0"},
		{"lines", "Content-Encoding: zstd", "\x28\xb5\x2f\xfd\x00\x58" + string([]byte{byte(len(record)<<3&255 | 1), byte(len(record) >> 5), 0}) + record, 200, one + "0"},
		{"lines", "", "\xff\xfe" + strings.Join(strings.Split(record, ""), "\x00") + "\x00", 200, one + "0"},
		{"lines", json, "[]", 200, "[] 0"},
		// This has the fields that Vector's reference gives to a line of a file.
		{"lines", json, fmt.Sprintf(`[{"file":"/var/log/a.log","host":"till.example","message":%q,"source_type":"file","treetop_offset":200}]`, envoy), 200, one + "1"},
		{"lines", "", fmt.Sprintf(`{"message":%q,"offset":0}`, strings.Replace(envoy, `"-"`, `"treetop_offset"`, 1)), 200, one + "0"},
		{"logs", json, otlp(`{"timeUnixNano":"1799388000000000000","traceId":"5b8efff798038103d269b633813fc60c","attributes":[
			{"key":"url.path","value":{"stringValue":"/a"}}, {"key":"http.response.status_code","value":{"intValue":200}},
			{"key":"http.response.body.size","value":{"doubleValue":70}}, {"key":"cache","value":{"arrayValue":{"values":[{"stringValue":"MISS"}]}}},
			{"key":"log.record.uid","value":{"stringValue":"01AR"}}]}`), 200, one + "1"},
		{"logs", json, "{}", 200, "[] 0"},

		{"lines", json, "[" + record + ",", 400, ""},
		{"lines", json, "[" + record + "]\n[" + record + "]", 400, ""},
		{"lines", json, "[" + record + ",1]", 400, ""},
		{"lines", "Content-Encoding: gzip", gzipped(record)[:40], 400, ""},
		{"lines", "", gzipped(gzipped(record)), 415, ""},
		{"lines", "Content-Encoding: snappy", record, 415, ""},
		{"lines", "Content-Encoding: gzip", gzipped(strings.Repeat("a", MostBytes+1)), 413, ""},
		{"lines", "", strings.Repeat("a", MostBytes+1), 413, ""},
		{"lines", "", strings.Repeat("a\n", MostRecords+1), 413, ""},
		{"lines", "", "[" + strings.Repeat("{},", MostRecords) + "{}]", 413, ""},
		{"logs", json, record, 400, ""},
		{"logs", "Content-Type: " + protobufType, record, 400, ""},
		{"logs", "", otlp("{}"), 400, ""},
	} {
		header := http.Header{}
		if name, value, ok := strings.Cut(c.header, ": "); ok {
			header.Set(name, value)
		}
		status, taken := r.post("/v1/"+c.path, header, []byte(c.body), true)
		if status != c.status || (taken.Refusal == nil) != (status == 200) || status == 200 && counts(t, taken) != c.want || status != 200 && taken.Records != nil {
			t.Errorf("body %d gives %d, %v and %s", i, status, taken.Refusal, counts(t, taken))
		}
	}
}

func TestBytesThatAreNotUTF8KeepTheirKey(t *testing.T) {
	const line = `{"time":"2027-01-08T06:00:00Z","url":"/caf` + "\xe9/\u00e9" + `","status":200,"bytes":70,"cache":"MISS"}`
	otlp := []byte(line)
	for _, number := range []protowire.Number{1, 5, 2, 2, 1} { // from the string out to the resource
		otlp = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), otlp)
	}
	for name, request := range map[string]*Request{
		"a line":   newRequest(http.Header{}, []byte(line), "", decodeLines),
		"an array": newRequest(http.Header{}, []byte(`["`+strings.ReplaceAll(line, `"`, `\"`)+`"]`), "", decodeLines),
		"OTLP":     newRequest(http.Header{"Content-Type": {protobufType}}, otlp, "", decodeOTLP),
	} {
		if got := counts(t, request); !strings.HasPrefix(got, "[/caf%E9/%C3%A9[0 70]") {
			t.Errorf("%s gives %s, %v", name, got, request.Refusal)
		}
	}
}

func TestOnlyTheSameSenderAndKeyGiveTheSameSums(t *testing.T) {
	tokens := filepath.Join(t.TempDir(), "tokens")
	secrets := map[string]string{}
	for name, right := range map[string]httpapi.Right{"a": httpapi.Ingest, "b": httpapi.Ingest, "asker": httpapi.Ask} {
		var err error
		secrets[name], err = httpapi.AddToken(tokens, httpapi.Token{Name: name, Rights: []httpapi.Right{right}})
		if err != nil {
			t.Fatal(err)
		}
	}
	r := newReceiver(t, tokens)
	post := func(name, key string, isStored bool) (int, *Request) {
		return r.post("/v1/lines", http.Header{"Authorization": {"Bearer " + secrets[name]}, "Idempotency-Key": {key}}, []byte(`{"treetop_offset":0}`), isStored)
	}
	for name, want := range map[string]int{"asker": http.StatusForbidden, "stranger": http.StatusUnauthorized} {
		if status, taken := post(name, "", true); status != want || taken != nil {
			t.Errorf("%s gets %d, and the inbox %v", name, status, taken)
		}
	}
	status, first := post("a", "1", false)
	_, retry := post("a", "1", true)
	_, unkeyed := post("a", "", true)
	_, others := post("b", "1", true)
	if status != http.StatusServiceUnavailable || retry.Sum != first.Sum || !first.HasKey || unkeyed.HasKey || unkeyed.Sum == first.Sum ||
		unkeyed.Records[0].Sum != first.Records[0].Sum || others.Sum == first.Sum || others.Records[0].Sum == first.Records[0].Sum {
		t.Errorf("the status is %d, and the requests are %+v", status, []Request{*first, *retry, *unkeyed, *others})
	}
}

func TestWhatMakesTwoRecordsTheSame(t *testing.T) {
	const line = `"log":"10.0.0.7 - - [08/Jan/2027:06:00:00 +0000] \"GET /a HTTP/1.1\" 200 1"`
	sum := func(fields string) xxh3.Uint128 {
		records, _ := decodeLines([]byte("{"+fields+"}"), "", 0)
		return records[0].Sum
	}
	for _, fields := range []string{`"agent":"treetop_offset"`, `"headers":{"treetop_offset":1}`, `"treetop_offset":null`, `"treetop_offset":""`} {
		if sum(fields) != (xxh3.Uint128{}) {
			t.Errorf("%s passes for an offset", fields)
		}
	}
	first := sum(`"treetop_offset":0,` + line)
	for change, clashes := range map[[2]string]bool{{"/a", "/b"}: true, {":00 +", ":01 +"}: false, {"08/", "09/"}: false} {
		if other := sum(`"treetop_offset":0,` + strings.Replace(line, change[0], change[1], 1)); other == first || (other.Hi == first.Hi) != clashes {
			t.Errorf("the change %q gives the sums %v and %v", change, first, other)
		}
	}
	for fields, isSame := range map[string]bool{
		`"date":N,"treetop_offset":0,` + line:                  true,
		`"timestamp":"N","treetop_offset":"0",` + line:         true,
		`"date":1,"treetop_offset":N,` + line:                  false,
		`"file":"N.log","treetop_offset":0,` + line:            false,
		`"timestamp":N,"treetop_offset":0,"message":"handled"`: false,
	} {
		a, b := sum(strings.Replace(fields, "N", "1", 1)), sum(strings.Replace(fields, "N", "2", 1))
		if (a == b) != isSame || a == (xxh3.Uint128{}) {
			t.Errorf("%s has the sums %v and %v", fields, a, b)
		}
	}
}

func TestABodyWhoseLinesAreFarLongerIsRefused(t *testing.T) {
	within := func(tag byte, inner []byte) []byte { return protowire.AppendBytes([]byte{tag}, inner) }
	for char, want := range map[byte]error{'a': nil, 1: errTooLarge} {
		record := within(0x12, within(0x2a, within(0x0a, bytes.Repeat([]byte{char}, 1<<20))))
		if _, err := decodeOTLP(within(0x0a, within(0x12, bytes.Repeat(record, 12))), protobufType, 0); err != want {
			t.Errorf("texts of the byte %d give %v", char, err)
		}
	}
}

func TestBodiesAreDecodedInTurn(t *testing.T) {
	var open atomic.Int32
	decode := inTurn(func([]byte, string, uint64) ([]Record, error) {
		defer open.Add(-1)
		if open.Add(1) > 1 {
			t.Error("two bodies are being decoded")
		}
		time.Sleep(time.Millisecond)
		return nil, nil
	})
	var all sync.WaitGroup
	for range mostAtOnce {
		all.Go(func() { _, _ = decode(nil, "", 0) })
	}
	all.Wait()
}

func TestASmallBodyTakesLittleMemory(t *testing.T) {
	const many = 2 * mostParts
	records := protowire.AppendBytes([]byte{0x12}, bytes.Repeat([]byte{0x12, 0}, many))
	for mediaType, body := range map[string]string{
		protobufType:       gzipped(string(protowire.AppendBytes([]byte{0x0a}, records))),
		"application/json": gzipped(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + strings.Repeat("{},", many) + `{}]}]}]}`),
		"text/plain":       "\x28\xb5\x2f\xfd\x00\x98" + strings.Repeat("\x02\x00\x10a", 200), // zstd, with a window of 512 MiB
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		refusal := newRequest(http.Header{"Content-Type": {mediaType}}, []byte(body), "", decodeOTLP).Refusal
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; refusal != errTooLarge || took > 8*MostBytes {
			t.Errorf("%d bytes of %s take %d, and give %v", len(body), mediaType, took, refusal)
		}
	}
}

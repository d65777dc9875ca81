package client

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

const plainAnswer = `{"status":"exact","branches":2,"items":[{"key":",\"snapshots\":{"}],"snapshots":{` +
	`"b0":{"epoch":"00000000000000ff","seq":0,"taken_at":"2027-01-04T13:00:02.5Z"},` +
	`"b1":{"epoch":"9f3c000000000001","seq":9223372036854775807,"since_seq":12,"taken_at":"0001-01-01T00:00:00Z"}}}` + "\n"

// Whatever is read by hand must be read as encoding/json reads it.
func FuzzDecodeAnswer(f *testing.F) {
	if !decodeAnswer([]byte(plainAnswer), new(Answer)) {
		f.Fatal("a coordinator's layout is not read by hand")
	}
	for _, edit := range [][2]string{
		{"", ""}, {`"seq":0`, `"seq":00`}, {`"seq":0`, `"seq":`}, {`"seq":0`, `"seq":1e2`}, {`"seq":0`, `"seq":0,"new":1`}, {`807`, `8070`},
		{`"b0"`, `"\u00620"`}, {`"b0"`, "\"\xff\""}, {`"b0"`, `"b1"`}, {`"}}}`, `"},}}`}, {`}}}`, `}},"k":3}`}, {`}}}`, `}}} x`}, {`}}}`, `}}`}, {`02.5Z`, `02.5`},
		{`"branches":2`, `"branches":-1`}, {`"branches":2`, `"branches":999999999999`}, {`"branches":2`, `"explain":{"plan":"","snapshots":{}}`},
		{`"branches":2`, `"Snapshots":{"b9":{}}`}, {`"items":[`, `"snapshots":{}}`},
	} {
		f.Add([]byte(strings.Replace(plainAnswer, edit[0], edit[1], 1)))
	}
	f.Add([]byte(`{"status":"incomplete","snapshots":{}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var got, want Answer
		gotErr, wantErr := unmarshal(body, &got), json.Unmarshal(body, &want)
		if (gotErr == nil) != (wantErr == nil) || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v, %v", got, gotErr, want, wantErr)
		}
	})
}

package engine

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// fleetAnswer returns one answer over some branches, in both forms.
func fleetAnswer(branches int) (*Answer, *client.Answer) {
	whole := &client.Answer{Status: client.Exact, Branches: branches, Missing: []client.Missing{}}
	for i := range 100 {
		n := client.Count(1e12 / (i + 1))
		whole.Items = append(whole.Items, client.Item{Rank: i + 1, Key: fmt.Sprintf(`/video/"%d".mp4`, i), Total: &n, Lower: n, Upper: &n, Certain: true})
	}
	rest, random := *whole, rand.New(rand.NewPCG(1, 2))
	names, snapshots := make([]string, branches), make([]answer.Snapshot, branches)
	whole.Snapshots = map[string]client.Snapshot{}
	for i := range names {
		s := report.Snapshot{Epoch: random.Uint64() >> (i % 9), Seq: random.Uint64N(1e6), SinceSeq: uint64(i % 3), TakenAtMillis: 18e11 + random.Int64N(300)}
		names[i], snapshots[i] = fmt.Sprintf("b%04d", i), answer.Snapshot{Snapshot: s, HasSince: i%10 == 1}
		named := client.Snapshot{Epoch: wire.FormatEpoch(s.Epoch), Seq: s.Seq, TakenAt: time.UnixMilli(s.TakenAtMillis).UTC()}
		if snapshots[i].HasSince {
			named.SinceSeq = &s.SinceSeq
		}
		whole.Snapshots[names[i]] = named
	}
	return &Answer{Answer: &rest, snapshots: func(yield func(string, answer.Snapshot) bool) {
		for i := 0; i < branches && yield(names[i], snapshots[i]); i++ {
		}
	}}, whole
}

// serve returns a function that has the Go client ask for the answer over loopback.
func serve(t testing.TB, answer *Answer) func() *client.Answer {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = httpapi.AppendJSON(w, answer.AppendJSON) }))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Servers: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return func() *client.Answer {
		got, err := c.Top(t.Context(), client.Question{})
		if err != nil {
			t.Fatal(err)
		}
		return got
	}
}

func TestAnAnswerIsWrittenAsEncodingJSONWouldWriteIt(t *testing.T) {
	for _, branches := range []int{0, 1, 50} {
		answer, whole := fleetAnswer(branches)
		ours, _ := answer.AppendJSON(nil)
		theirs, _ := json.Marshal(whole)
		var got, want any
		if err := json.Unmarshal(ours, &got); err != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) || len(ours) != len(theirs) {
			t.Errorf("got %s, %v; want %s", ours, err, theirs)
		}
	}
}

// The client falls back on encoding/json if the layout changes, and only its garbage would show that.
func TestTheClientReadsSnapshotsWithoutAnAllocationForEach(t *testing.T) {
	const branches = 4000
	answer, whole := fleetAnswer(branches)
	ask := serve(t, answer)
	if !reflect.DeepEqual(ask(), whole) {
		t.Error("the client read another answer than was written")
	}
	if n := testing.AllocsPerRun(3, func() { ask() }); n > branches/2 {
		t.Errorf("an answer took %v allocations", n)
	}
}

func BenchmarkAnswer(b *testing.B) {
	answer, _ := fleetAnswer(item.MaxBranches)
	b.Run("write", func(b *testing.B) {
		var buffer []byte
		for b.Loop() {
			buffer, _ = answer.AppendJSON(buffer[:0])
		}
		b.SetBytes(int64(len(buffer)))
	})
	b.Run("write, send and read", func(b *testing.B) {
		ask := serve(b, answer)
		for b.Loop() {
			ask()
		}
	})
}

func TestAnAnswerTakesLittleMoreMemoryThanItsText(t *testing.T) {
	for text, each := range map[string]int{"x": 2000, "&": 2000, `"`: 4000} {
		a, _ := fleetAnswer(1)
		for range 2000 {
			a.Items = append(a.Items, client.Item{Key: strings.Repeat(text, 2000)})
		}
		body, err := a.AppendJSON(nil)
		if err != nil || !json.Valid(body) || cap(body) > 3000*each {
			t.Errorf("keys of %s: %d bytes took %d (%v)", text, len(body), cap(body), err)
		}
	}
}

package accesslog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestChunksThatAreReadAtOnceGiveWhatTheyWouldInTurn(t *testing.T) {
	ordinary := stockLine("curl", "curl/8")
	kinds := slices.Concat(oddVisits, []string{
		ordinary + " shop.example", ordinary + " HIT", ordinary + " -", ordinary + ` "MISS"`, "a torn/line", "10:53:20|/a|200",
		stockLine(" /a", " http://shop.example/a") + " hit", stockLine(" /a", " http://shop.example/a", ":20 ", ":10 ") + " hit",
		`{"url":"/a","status":200}`, `{"url":"/a","status":200,"x":"shop.example"}`, stockLine(" 200 ", " 404 "),
		ordinary + " kind=image/png",
	})
	var onOthers, waits int
	const seeds = 300
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		chunks, odd := make([][]byte, 12), []string{kinds[r.IntN(len(kinds))], kinds[r.IntN(len(kinds))]}
		for i := range chunks {
			for range 1 + r.IntN(3) {
				line := []string{odd[0], odd[1], ordinary, ordinary, ordinary}[r.IntN(5)]
				chunks[i] = append(chunks[i], strings.Repeat(line+"\n", 1+r.IntN(1+r.IntN(40)))...)
			}
		}
		rules := []Rules{{}, {}, {Fields: []string{"type=kind"}}}[seed%3]
		inTurn, atOnce := newParser(t, rules), newParser(t, rules)
		for _, p := range []*Parser{inTurn, atOnce} {
			p.CountsOthers, p.CountsPersonal = seed%2 == 0, seed%4 == 0
		}
		type result struct {
			text string
			by   *Parser
		}
		read := func(p *Parser, chunk []byte) result {
			var text []byte
			for r := range p.Records(chunk) {
				text = fmt.Appendln(text, r.Kind, r.Key, r.Values, r.Others, r.Unknown, r.Ended, r.Cause, r.End)
			}
			return result{string(text), p}
		}
		for some := range slices.Chunk(chunks, 4) {
			for i, got := range ReadChunks(atOnce, some, read) {
				if want := read(inTurn, some[i]); got.text != want.text {
					t.Fatalf("seed %d: got %s, want %s", seed, got.text, want.text)
				} else if got.by != atOnce {
					onOthers++
				}
			}
		}
		got, want := fmt.Sprint(atOnce.Layout, atOnce.Describe(), atOnce.Settle()), fmt.Sprint(inTurn.Layout, inTurn.Describe(), inTurn.Settle())
		if got != want {
			t.Fatalf("seed %d: got %s, want %s", seed, got, want)
		} else if strings.Contains(got, ErrUnclear.Error()) {
			waits++
		}
	}
	if onOthers < seeds/2 || waits == 0 || waits == seeds {
		t.Errorf("%d chunks were read at once, and %d logs wait", onOthers, waits)
	}
}

package accesslog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func transactionLine(id int, begin, link, originStatus, handling, sent, fetched string) []byte {
	return fmt.Appendf(nil, "\ttreetop varnish1 id=%d %q %q 1800000000.1 1800000000.1 - - - \"GET\" \"shop\" \"/a\" \"shop\" \"/a\" \"\" \"\" 200 %s %q %s %s - - .\n",
		id, begin, link, originStatus, handling, sent, fetched)
}

func TestARestartAtAnyLineChangesNoSaving(t *testing.T) {
	lines := [][]byte{
		transactionLine(3, "bereq 2 bgfetch", "-", "304", "-", "-", "0"),
		transactionLine(5, "req 4 esi 1", "-", "-", "hit", "20", "-"),
		transactionLine(7, "bereq 6 bgfetch", "-", "200", "-", "-", "100"),
		transactionLine(2, "req 1 rxreq", "bereq 3 bgfetch", "-", "hit", "4000", "-"),
		transactionLine(4, "req 1 rxreq", "req 5 esi 1", "-", "hit", "21", "-"),
		transactionLine(6, "req 1 rxreq", "bereq 7 bgfetch", "-", "hit", "400", "-"),
	}
	rules := Rules{Counters: []string{"bytes_saved"}}
	for restart := range lines {
		p, saved := newParser(t, rules), uint64(0)
		for i, line := range lines {
			if i == restart {
				memory := p.Memory()
				p = newParser(t, rules)
				p.Recall(memory)
			}
			for r := range p.Records(line) {
				if r.Kind == Traffic {
					saved += r.Values[0]
				}
			}
		}
		if saved != 4321 {
			t.Errorf("with a restart before line %d, %d bytes are saved", restart, saved)
		}
	}
}

func BenchmarkFullestMemory(b *testing.B) {
	p, _ := NewParser(Rules{Counters: []string{"bytes_saved"}})
	for id := range 2*rememberedTransactions - 1 {
		for range p.Records(transactionLine(id, "bereq 2 bgfetch", "-", "304", "-", "-", "0")) {
		}
	}
	for b.Loop() {
		b.SetBytes(int64(len(p.Memory())))
	}
}

func TestARestartedRequestIsChargedWithItsEarlierFetchOrDoubted(t *testing.T) {
	fetch, restart := varnishFetch(3, "bereq 2 fetch", 503, 100), varnishRequest(4, "req 2 restart after 3", "-", "hit", 900)
	slow := strings.Replace(fetch, "1799067601.", "1799067301.", 1)
	first := strings.ReplaceAll(varnishRequest(1, "req 0 rxreq", "-", "hit", 0), "17990676", "17990670")
	for name, lines := range map[string][2]string{"quick": {fetch, restart}, "slow": {slow, restart}, "slow and logged last": {restart, slow}} {
		before, after := newParser(t, Rules{}), newParser(t, Rules{})
		countWith(before, first+lines[0])
		after.Recall(before.Memory())
		for _, p := range []*Parser{before, after} {
			if got := countWith(p, lines[1]); got.total()[bytesSaved] != 800 || got.causes != nil {
				t.Errorf("%s, resumed %v: counted %+v", name, p == after, got)
			}
		}
	}
	if got := countAll(t, Rules{}, restart); !slices.Equal(got.causes, []error{errManySteps}) {
		t.Errorf("with no memory of the fetch, counted %+v", got)
	}
}

func TestErrorsLeaveNothingInTheMemory(t *testing.T) {
	fetch := varnishFetch(3, "bereq 2 fetch", 404, 100)
	request := strings.Replace(varnishRequest(2, "req 1 rxreq", "bereq 3 fetch", "miss", 100), " 200 ", " 404 ", 1)
	for _, lines := range []string{fetch + request, request + fetch} {
		p := newParser(t, Rules{})
		countWith(p, lines)
		if strings.Contains(p.Memory(), " ") {
			t.Errorf("it remembers %s of\n%s", p.Memory(), lines)
		}
	}
}

package accesslog

import (
	"fmt"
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

package varnish

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAnEarlierMemoryLosesAllThatNoLineNeeds(t *testing.T) {
	for _, personal := range []bool{false, true} {
		old, c, path := wrappedCursor(), wrappedCursor(), filepath.Join(t.TempDir(), "memory")
		d, head := &c.ring.dialect, make([]byte, c.ring.headSize)
		d.tagHeader, d.tagStart, d.tagDebug, c.personal = 6, 7, 8, personal
		d.needs = map[uint32][]string{4: neededRecords["VCL_Log"], 6: neededRecords["ReqHeader"], 7: anyText, 8: neededRecords["Debug"]}
		records := slices.Concat(d.record(head, 6, "Host: shop"), d.record(head, 6, "Cookie: secret"), d.record(head, 8, "secret"), d.record(head, 4, "secret"),
			d.record(head, 6, "User-Agent: visitor"), d.record(head, 7, "visitor 1 a0"), d.record(head, 4, clientLog+"visitor"))
		old.Open[1], old.Fetched[2], old.Waiting[3], old.Parts[4] = records, [][]byte{records}, [][]byte{records}, parts{Early: records}
		old.Askers[5], old.Attempts[6] = asker{Logs: []string{clientLog + "visitor"}}, attempt{Logs: []string{agentLog + "visitor"}}
		if err := old.remember(path); err != nil || !c.recall(path) || c.remember(path) != nil {
			t.Fatal("the memory was not carried on", err)
		}
		saved, _ := os.ReadFile(path)
		if bytes.Contains(saved, []byte("secret")) || bytes.Contains(saved, []byte("visitor")) != personal || bytes.Count(saved, []byte("Host: shop")) != 4 {
			t.Errorf("with personal=%t, the memory has %q", personal, saved)
		}
	}
}

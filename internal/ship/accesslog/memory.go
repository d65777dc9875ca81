package accesslog

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// savedTransactions bounds a Memory at about 200 kB. Mostly it has only the downloads under way.
const savedTransactions = 1 << 12

// Memory returns what later lines of Varnish's spool may need of those so far, as text. Whoever
// resumes the spool with a new parser should give it to Recall.
func (p *Parser) Memory() string {
	m := &p.varnish
	if m.recent == nil {
		return ""
	}
	var ids []uint64
	for _, known := range []map[uint64]transaction{m.older, m.recent} {
		for id, t := range known {
			if !t.savesNothing {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	since := m.since
	if len(ids) > savedTransactions {
		ids, since = ids[len(ids)-savedTransactions:], m.latest
	}
	text := fmt.Append(nil, since.UnixMicro())
	for _, id := range ids {
		t := m.get(id)
		text = fmt.Append(append(text, ' '), id, t.began.UnixMicro(), t.sent, t.fetched, t.firstPart, t.cached)
	}
	return string(text)
}

// Recall gives a new parser the Memory of an earlier one.
func (p *Parser) Recall(memory string) {
	text := strings.NewReader(memory)
	var micros int64
	if _, err := fmt.Fscan(text, &micros); err != nil {
		return
	}
	p.varnish.makeRoom(time.UnixMicro(micros))
	for {
		var id uint64
		var t transaction
		if _, err := fmt.Fscan(text, &id, &micros, &t.sent, &t.fetched, &t.firstPart, &t.cached); err != nil {
			return
		}
		t.began = time.UnixMicro(micros)
		p.varnish.put(id, t)
	}
}

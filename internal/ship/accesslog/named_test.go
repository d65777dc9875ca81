package accesslog

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFieldThatNoLineHasIsAnError(t *testing.T) {
	for _, line := range []string{
		`{"time":"2026-12-10T10:53:20Z","host":"h.example","url":"/a","status":200,"size":321,"cache":"MISS"}`,
		`host=h.example url=/a status=200 size=321 cache=MISS`, plainRequest + " host=h.example MISS", haproxyLine,
	} {
		for _, word := range fieldWords() {
			if waits := countAll(t, Rules{Fields: []string{word + "=typo"}}, line).waits; !strings.Contains(fmt.Sprint(waits), `no line has the field "typo"`) {
				t.Errorf("with %s=typo, %s gives %v", word, line, waits)
			}
		}
	}
}

func TestNoOtherFieldTakesThePlaceOfANamedOne(t *testing.T) {
	const has, lacks = `{"url":"/a","status":200,"size":321,"wire":10,"cache":"HIT"}`, `{"url":"/a","status":200,"size":321,"cache":"HIT"}`
	rules := Rules{Fields: []string{"bytes=wire"}}
	if got := countAll(t, rules, lacks+"\n"+has); got.waits != nil || got.keys["/a"][bytesServed] != 10 || len(got.causes) != 1 || got.causes[0] != errLacksNamed {
		t.Errorf("got %+v", got)
	}
	s := newTrickle(t, rules)
	s.add(3, lacks)
	s.add(1, has)
	s.add(50, lacks)
	if s.waiting != "" || s.keys["/a"] != 54 || s.marked != 53 {
		t.Errorf("a shipper that keeps restarting has %v, with %d marked, and waits with %q", s.keys, s.marked, s.waiting)
	}
	p := newParser(t, rules)
	ReadChunks(p, [][]byte{[]byte(lacks), []byte(lacks), []byte(has)}, func(p *Parser, chunk []byte) (n int) {
		for range p.Records(chunk) {
			n++
		}
		return n
	})
	if err := p.Settle(); err != nil {
		t.Errorf("with the field only in the last chunk: %v", err)
	}
}

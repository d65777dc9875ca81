package client

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
)

// unmarshal is json.Unmarshal into a zero value. An Answer from a large fleet is nearly all snapshots,
// which take encoding/json 24 ms for 16,384 branches, and that adds to the asker's wait. So they are
// read by hand if they are last and laid out just as a coordinator writes them.
func unmarshal(body []byte, into any) error {
	if answer, ok := into.(*Answer); ok {
		if decodeAnswer(body, answer) {
			return nil
		}
		*answer = Answer{}
	}
	return json.Unmarshal(body, into)
}

// decodeAnswer reports whether it has done what json.Unmarshal would.
func decodeAnswer(body []byte, a *Answer) bool {
	// If what comes before the cut can be closed with one brace, the cut is in no string or inner object.
	head, tail, found := bytes.Cut(body, []byte(`,"snapshots":{`))
	if !found || json.Unmarshal(append(head[:len(head):len(head)], '}'), a) != nil || a.Status == "" || a.Snapshots != nil {
		return false
	}
	const shortest = len(`"b":{"epoch":"0123456789abcdef","seq":1,"taken_at":"2027-01-04T13:00:02Z"}`)
	count := min(max(a.Branches, 0), len(tail)/shortest)
	s := scanner{text: tail}
	s.strings.Grow(count * len("b16383"+"0123456789abcdef"))
	a.Snapshots = make(map[string]Snapshot, count)
	var sinces []uint64
	for more := !bytes.HasPrefix(tail, []byte("}")); more && !s.failed; more = s.skip(",") {
		var snapshot Snapshot
		name := s.keep(s.quotedAfter(`"`))
		snapshot.Epoch = s.keep(s.quotedAfter(`:{"epoch":"`))
		s.expect(`,"seq":`)
		snapshot.Seq = s.number()
		if s.skip(`,"since_seq":`) {
			if len(sinces) == cap(sinces) {
				sinces = make([]uint64, 0, 512)
			}
			sinces = append(sinces, s.number())
			snapshot.SinceSeq = &sinces[len(sinces)-1]
		}
		if snapshot.TakenAt.UnmarshalText(s.quotedAfter(`,"taken_at":"`)) != nil {
			return false
		}
		if s.skip(`,"before":{"since_seq":`) {
			snapshot.Before = &Batches{SinceSeq: s.number()}
			s.expect(`,"seq":`)
			snapshot.Before.Seq = s.number()
			s.expect("}")
		}
		s.expect("}")
		a.Snapshots[name] = snapshot
	}
	s.expect("}}")
	s.skip("\n")
	return !s.failed && len(s.text) == 0
}

// A scanner reads JSON that has no spaces or escapes. Once it has failed, what it returns means nothing.
type scanner struct {
	text   []byte
	failed bool
	// strings holds all that is kept, so that each string is not an allocation of its own.
	strings strings.Builder
}

func (s *scanner) skip(prefix string) (found bool) {
	found = len(s.text) >= len(prefix) && string(s.text[:len(prefix)]) == prefix
	if found {
		s.text = s.text[len(prefix):]
	}
	return found
}

func (s *scanner) expect(prefix string) { s.failed = !s.skip(prefix) || s.failed }

// quotedAfter expects a prefix that ends in a quote, and returns the printable ASCII up to the next.
func (s *scanner) quotedAfter(prefix string) (content []byte) {
	s.expect(prefix)
	text, n := s.text, 0
	for n < len(text) && text[n] != '"' && text[n] != '\\' && text[n] >= ' ' && text[n] <= '~' {
		n++
	}
	content, s.text = text[:n], text[n:]
	s.expect(`"`)
	return content
}

func (s *scanner) number() (value uint64) {
	text, n := s.text, 0
	for ; n < len(text) && text[n] >= '0' && text[n] <= '9' && value < math.MaxUint64/10; n++ {
		value = 10*value + uint64(text[n]-'0')
	}
	s.text, s.failed = text[n:], s.failed || n == 0 || n > 1 && text[0] == '0'
	return value
}

func (s *scanner) keep(text []byte) string {
	start := s.strings.Len()
	s.strings.Write(text)
	return s.strings.String()[start:]
}

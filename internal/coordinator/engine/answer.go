package engine

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/proof"
)

// An Answer is a client.Answer whose snapshots are never put in a map. They are nearly all of a
// large fleet's answer, and through a map and reflection they would take ten times as long to write.
type Answer struct {
	*client.Answer
	// Seconds is the length of its window up to its snapshots, if that has a start. The caller sets it.
	Seconds float64
	// Roster is the one that chose its branches.
	Roster *answer.Roster
	// Parts has the source of each branch's figures.
	Parts []proof.Part
	// Unsaved is ErrDisk if nothing durable shows what the answer has counted, and otherwise nil.
	// Such an answer must leave as unverified: after a kill, the next may name older snapshots.
	Unsaved   error
	snapshots answer.Snapshots
}

// Snapshots yields the snapshots that the answer names, in order of branch.
func (a *Answer) Snapshots() answer.Snapshots { return a.snapshots }

// AppendJSON appends what encoding/json would make of the whole client.Answer, but with the snapshots
// last. There they do not bury the items, and the Go client reads them without reflection too.
func (a *Answer) AppendJSON(b []byte) ([]byte, error) {
	if a.snapshots == nil { // another coordinator has given it, with its snapshots in the map
		whole, err := json.Marshal(a.Answer)
		return append(b, whole...), err
	}
	bare := *a.Answer
	bare.Items = []client.Item{}
	rest, err := json.Marshal(struct {
		*client.Answer
		Hidden struct{} `json:"snapshots,omitzero"`
	}{Answer: &bare})
	if err != nil {
		return nil, err
	}
	const usualSnapshot = 100
	b = slices.Grow(b, len(rest)+a.itemBytes()+usualSnapshot*a.Branches)
	const itemsStart = `"items":[`
	before, after, _ := bytes.Cut(rest, []byte(itemsStart))
	b, err = appendItems(append(append(b, before...), itemsStart...), a.Items)
	if err != nil {
		return nil, err
	}
	b = append(append(b, after[:len(after)-1]...), `,"snapshots":{`...)
	comma, times := "", timeWriter{}
	for name, s := range a.snapshots {
		// A branch's name has nothing to escape, and the fleet lets in only times that JSON can hold.
		var epoch [8]byte
		binary.BigEndian.PutUint64(epoch[:], s.Epoch)
		b = append(append(append(b, comma...), '"'), name...)
		b = hex.AppendEncode(append(b, `":{"epoch":"`...), epoch[:])
		b = strconv.AppendUint(append(b, `","seq":`...), s.Seq, 10)
		if s.HasSince {
			b = strconv.AppendUint(append(b, `,"since_seq":`...), s.SinceSeq, 10)
		}
		b = times.append(append(b, `,"taken_at":"`...), s.TakenAtMillis)
		b = append(b, '"')
		if s.Before != nil {
			b = strconv.AppendUint(append(b, `,"before":{"since_seq":`...), s.Before.SinceSeq, 10)
			b = append(strconv.AppendUint(append(b, `,"seq":`...), s.Before.Seq, 10), '}')
		}
		b, comma = append(b, '}'), ","
	}
	return append(b, "}}"...), nil
}

// appendItems encodes one item at a time, since an encoder holds up to three times what it is given.
// It escapes nothing for HTML, which would make a key of ampersands six times as long.
func appendItems(b []byte, items []client.Item) ([]byte, error) {
	out := bytes.NewBuffer(b)
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	for i := range items {
		if i > 0 {
			out.WriteByte(',')
		}
		if err := encoder.Encode(&items[i]); err != nil {
			return nil, err
		}
		out.Truncate(out.Len() - len("\n"))
	}
	return out.Bytes(), nil
}

// A timeWriter writes times as time.RFC3339Nano does. Most are of the same minute as the last, which it formats only once.
type timeWriter struct {
	start  int64
	minute []byte
}

func (w *timeWriter) append(b []byte, millis int64) []byte {
	if w.minute == nil || uint64(millis-w.start) >= 60_000 {
		start := time.UnixMilli(millis).UTC().Truncate(time.Minute)
		w.start, w.minute = start.UnixMilli(), start.AppendFormat(w.minute[:0], "2006-01-02T15:04:")
	}
	digit := func(unit int64) byte { return '0' + byte((millis-w.start)/unit%10) }
	b = append(append(b, w.minute...), digit(10_000), digit(1000), '.', digit(100), digit(10), digit(1))
	return append(bytes.TrimSuffix(bytes.TrimRight(b, "0"), []byte(".")), 'Z')
}

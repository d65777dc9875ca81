package ship

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
)

// A modelBranch takes numbered batches as a branch does, and can be put back to any earlier state.
type modelBranch struct {
	mu        sync.Mutex
	applied   []applied
	counters  []string
	epoch     int
	confessed bool   // a producer has reported a batch as lost
	down      bool   // every call fails
	refuse    string // a batch with this text gets 400
	fullKey   string // a batch with this key gets 400 for its counter
	senders   []string
	reports   []url.Values
	// fleet has what the branch says of settings and imports.
	fleet client.Namesakes
	// fails runs before and after each call. If it returns true, the call fails there.
	fails func() bool
}

// An applied batch has the rows of its objects in body, and those of the other key spaces in others.
type applied struct{ producer, body, lines, partial, lacksKeys, bookmark, id, others string }

func (b *modelBranch) with(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *modelBranch) RoundTrip(r *http.Request) (*http.Response, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.down || b.fails != nil && b.fails() {
		return nil, errors.New("the branch is down")
	}
	status, reply := b.serve(r)
	text, err := json.Marshal(reply)
	if err != nil || b.fails != nil && b.fails() {
		return nil, io.ErrUnexpectedEOF
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(string(text)))}, nil
}

func (b *modelBranch) serve(r *http.Request) (status int, reply any) {
	switch r.Method {
	case http.MethodPut:
		b.reports = append(b.reports, r.URL.Query())
		return 200, map[string]any{"hour_seconds": 3600}
	case http.MethodDelete:
		return 200, struct{}{}
	case http.MethodGet:
		if strings.HasPrefix(r.URL.Path, "/v1/producers/"+client.ImportPrefix) {
			return 200, map[string]any{"expected_batch": 1}
		}
		return 200, b.namesakes()
	}
	body, _ := io.ReadAll(r.Body)
	batch := applied{
		r.URL.Query().Get("producer"), string(body), r.Header.Get(client.LinesHeader),
		r.Header.Get(client.PartialHeader), r.Header.Get(client.LacksKeysHeader), r.Header.Get(client.BookmarkHeader),
		r.Header.Get(client.BatchIDHeader), "",
	}
	batch.setOthersApart()
	own := slices.DeleteFunc(slices.Clone(b.applied), func(a applied) bool { return a.producer != batch.producer })
	number, _ := strconv.Atoi(r.URL.Query().Get("batch"))
	epoch, seen := fmt.Sprint("e", b.epoch), r.Header.Get(client.NamesakesHeader)
	switch {
	case len(lacking(b.counters, batch.rows()[0][1:])) > 0, b.refuse != "" && strings.Contains(batch.body, b.refuse):
		return 400, struct{}{}
	case number > len(own)+1:
		b.confessed = b.confessed || strings.Contains(batch.producer, ".lost-")
		return 409, map[string]any{"expected_batch": len(own) + 1, "epoch": epoch}
	case number <= len(own) && !batch.same(own[number-1]):
		return 412, map[string]any{"last_batch": len(own), "epoch": epoch}
	case number < len(own):
		return 200, client.Receipt{Epoch: epoch, Duplicate: true, LastBatch: uint64(len(own))}
	case number == len(own):
		return 200, client.Receipt{Epoch: epoch, Duplicate: true}
	case seen != "" && seen != b.namesakes().Seen(batch.producer):
		return 412, map[string]any{"overtaken": true}
	case b.fullKey != "" && strings.Contains(batch.body, "\n"+b.fullKey+"\t"):
		return 400, &client.Problem{FullKey: b.fullKey}
	}
	b.applied = append(b.applied, batch)
	return 200, client.Receipt{Epoch: epoch}
}

func (a *applied) setOthersApart() {
	a.partial = strings.Join(slices.DeleteFunc(strings.Split(a.partial, ","), func(name string) bool { return strings.HasPrefix(name, client.PartialSpace) }), ",")
	rows, hasOthers := strings.CutPrefix(a.body, "of")
	if !hasOthers {
		return
	}
	a.body = ""
	for row := range strings.Lines(rows) {
		if object, isObject := strings.CutPrefix(row, "\t"); isObject {
			a.body += object
		} else {
			a.others += row
		}
	}
}

func (a applied) rows() (rows [][]string) {
	for line := range strings.Lines(a.body) {
		rows = append(rows, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
	}
	return rows
}

func (a applied) described() (lines window.Lines) {
	_ = json.Unmarshal([]byte(a.lines), &lines) // a batch need not have the header
	return lines
}

func (a applied) contents() string {
	lines := a.described()
	if lines.DatedLater {
		lines = window.Lines{}
	}
	return fmt.Sprint(a.rows()[1:], lines)
}

func (a applied) same(other applied) bool { return a.contents() == other.contents() }

func (b *modelBranch) namesakes() client.Namesakes {
	found := b.fleet
	found.Batches, found.Counters, found.Senders, found.HourSeconds = map[string]uint64{}, b.counters, b.senders, 3600
	for _, a := range b.applied {
		if strings.HasPrefix(a.producer, client.ImportPrefix) {
			found.Imported = window.WithImported(found.Imported, a.described().Imported...)
			continue
		}
		found.Batches[a.producer]++
		if found.Batches[a.producer] > 1 {
			found.Bookmark = a.bookmark
		}
	}
	maps.DeleteFunc(found.Batches, func(_ string, last uint64) bool { return last < 2 })
	return found
}

func (b *modelBranch) backup() (batches []applied) {
	b.with(func() { batches = slices.Clone(b.applied) })
	return batches
}

func (b *modelBranch) restore(batches []applied) {
	b.with(func() { b.applied, b.epoch = slices.Clone(batches), b.epoch+1 })
}

// counted returns the requests of each key.
func (b *modelBranch) counted() map[string]uint64 {
	sums := map[string]uint64{}
	for _, a := range b.backup() {
		rows := a.rows()
		for _, row := range rows[1:] {
			if n, _ := strconv.ParseUint(row[slices.Index(rows[0], "requests")], 10, 64); n > 0 {
				sums[row[0]] += n
			}
		}
	}
	return sums
}

func (b *modelBranch) gaps() (all []window.Gap) {
	for _, a := range b.backup() {
		all = append(all, a.described().Gaps...)
	}
	return all
}

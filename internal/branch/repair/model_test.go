package repair

// The model is a branch with two producers, a note, a coordinator's mark and one snapshot of its
// machine. It keeps the plain truth beside them: every batch that was acknowledged, and whose loss
// nobody has accepted. The test walks every short sequence of events, and holds the state against that.

import (
	"encoding/json"
	"flag"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A history has each producer's batches. A batch is one letter, which stands for its contents.
type history map[string]string

var seed = maphash.MakeSeed()

func (h history) claims() map[string]lineage.Claim {
	claims := map[string]lineage.Claim{}
	for producer, batches := range h {
		claims[producer] = lineage.Claim{Batch: uint64(len(batches)), Sum: maphash.String(seed, batches)}
	}
	return claims
}

// has reports whether a producer's batches begin with these.
func (h history) has(producer, batches string) bool {
	return len(h[producer]) >= len(batches) && h[producer][:len(batches)] == batches
}

func (h history) includes(other history) bool {
	for producer, batches := range other {
		if !h.has(producer, batches) {
			return false
		}
	}
	return true
}

// with returns a copy in which a producer has these batches. A history is never changed.
func (h history) with(producer, batches string) history {
	h = cloneMap(h)
	h[producer] = batches
	return h
}

func (h history) Batches() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for producer, batches := range h {
			if !yield(producer, uint64(len(batches))) {
				return
			}
		}
	}
}

func (h history) Last(producer string) (number, seq uint64) {
	return uint64(len(h[producer])), uint64(len(h[producer]))
}

func (h history) Applied() uint64 { return uint64(len(h["p"]) + len(h["q"])) }

func (h history) BearsOut(producer string, c lineage.Claim) bool {
	return maphash.String(seed, h[producer][:c.Batch]) == c.Sum
}

type folder struct {
	Has   history
	State State
	// Told has the other histories that the folder has learned of.
	Told []history
}

type noteFile struct {
	Note      Note
	Histories []history
}

// A producer sends one request at a time. A careful one says which batch is its newest, and sends
// that first to each process, as the Go client does. A plain one sends no header.
type producer struct {
	Name    string
	Careful bool
	Batches string
	// Next is the number to send next, and Sent the highest that it has sent.
	Next, Sent int
	// Letter is the contents of its new batches.
	Letter byte
}

type world struct {
	Folder, SavedFolder folder
	Note, SavedNote     noteFile
	Mark                []history
	Producers           [2]producer
	process             *Process

	// Acked has the acknowledged batches. Each is a producer's name, a number and a letter.
	Acked map[string]bool
	// Noticed holds the producers that the folder knew of when it last found a loss, until it is replaced.
	Noticed map[string]bool
	// NoteLost, Reused and Troubled say that the note has ever gone back, that a producer has used a
	// number again, and that any disk has been replaced.
	NoteLost, Reused, Troubled bool
	// Accepted means that a loss has been, so a folder may have batches that the note has not.
	Accepted bool
	story    string
}

func (w *world) clone() *world {
	c, p := *w, *w.process
	p.heard, p.firstNew, p.accepted = maps.Clone(p.heard), maps.Clone(p.firstNew), maps.Clone(p.accepted)
	c.process, c.Acked, c.Noticed = &p, maps.Clone(w.Acked), maps.Clone(w.Noticed)
	return &c
}

func (w *world) key() uint64 {
	text, _ := json.Marshal(w)
	return maphash.Bytes(seed, fmt.Append(text, *w.process))
}

// log does what the store does with a change. A State that a snapshot may share is never changed.
func (w *world) log(c Change) {
	f := &w.Folder
	f.State = f.State.Clone()
	f.State.Apply(f.Has, c)
}

func (w *world) saveNote() {
	f := w.Folder
	histories := []history{f.Has}
	for _, h := range w.Note.Histories {
		if f.State.Behind() && !f.Has.includes(h) {
			histories = append(histories, h)
		}
	}
	w.Note = noteFile{f.State.Note(f.Has, nil), histories}
}

func (f folder) knows(h history) bool {
	return f.Has.includes(h) || slices.ContainsFunc(f.Told, func(told history) bool { return maps.Equal(told, h) })
}

func (w *world) learn(histories []history) {
	for _, h := range histories {
		if f := &w.Folder; !f.knows(h) {
			f.Told = append(slices.Clip(f.Told), h)
			w.log(w.process.Learn(&f.State, f.Has, Evidence{Claims: h.claims()}))
			w.notice()
		}
	}
}

// notice records that the folder has just been shown a loss that it did not know of.
func (w *world) notice() {
	for producer := range w.Folder.State.known(w.Folder.Has) {
		w.Noticed[producer] = true
	}
}

func (w *world) start() {
	f := &w.Folder
	w.process = Start(f.Has)
	exists := w.Note.Histories != nil
	w.log(w.process.ChangeFor(&f.State, f.Has, Finding{
		Note: w.Note.Note, Original: exists, Related: exists && !w.NoteLost,
		News: slices.ContainsFunc(w.Note.Histories, func(h history) bool { return !f.knows(h) }),
	}))
	noticed := maps.Clone(w.Noticed)
	w.learn(w.Note.Histories)
	w.log(w.process.Learn(&f.State, f.Has, Evidence{Batches: w.Note.Note.Batches}))
	w.Noticed = noticed // a note that has gone back unseen cannot know that it has
	w.saveNote()
	for i := range w.Producers {
		if p := &w.Producers[i]; p.Careful {
			p.Next = max(p.Next, len(p.Batches))
		}
	}
}

func (w *world) replace(f folder) {
	w.Folder, w.Noticed, w.Troubled = f, map[string]bool{}, true
	w.start()
}

func (w *world) loseNote(note noteFile) { w.Note, w.NoteLost = note, true }

func (w *world) restore(doubts ...string) {
	f := w.SavedFolder
	f.State = f.State.Clone()
	f.State.Apply(f.Has, Change{Restored: true, Doubt: doubts})
	w.replace(f)
}

// send makes a producer's next request. An idle one repeats its newest batch.
func (w *world) send(p *producer) {
	f, n := &w.Folder, min(p.Next, len(p.Batches))
	if n == 0 {
		return
	}
	o, has, letter := Offer{Producer: p.Name, Number: uint64(n)}, f.Has[p.Name], p.Batches[n-1:n]
	if n <= len(has) {
		o.Match = map[bool]Match{true: Same, false: Different}[has[n-1:n] == letter]
	}
	if p.Careful {
		o.New, o.Numbering = n > p.Sent, map[bool]Numbering{true: Newest, false: Replayed}[n == len(p.Batches)]
	}
	verdict, change := w.process.Judge(&f.State, f.Has, o)
	w.log(change)
	switch verdict {
	case Next:
		f.Has = f.Has.with(p.Name, has+letter)
		f.State.Pay(f.Has, p.Name)
		w.process.Applied(o)
		fallthrough
	case Duplicate:
		w.Acked[fmt.Sprint(p.Name, n, letter)], p.Next, p.Sent = true, n+1, max(p.Sent, n)
	case Lost, Reverted:
		w.notice()
		fallthrough
	case Early, KnownSkip:
		p.Next = len(has) + 1
	}
	w.saveNote()
}

// add has a producer that is idle make a batch, and then send its next request.
func (w *world) add(p *producer) {
	if p.Next > len(p.Batches) {
		p.Batches += string(p.Letter)
	}
	w.send(p)
}

func (w *world) poll() {
	w.learn(w.Mark)
	w.log(Change{Heard: Unvouched})
	w.saveNote()
	if !w.Folder.State.Behind() {
		w.Mark = []history{w.Folder.Has}
	}
}

func (w *world) accept() {
	w.poll()
	if w.Folder.State.Behind() {
		w.process.Accepted(w.Folder.State.Owed)
		w.log(Change{Accept: true})
		w.Accepted, w.Folder.Told, w.Mark = true, nil, nil
		for _, batch := range w.lacking() {
			delete(w.Acked, batch)
		}
		w.poll()
	}
}

// lacking returns the acknowledged batches that the folder does not have.
func (w *world) lacking() (batches []string) {
	for batch := range w.Acked {
		has, n := w.Folder.Has[batch[:1]], 0
		fmt.Sscanf(batch[1:len(batch)-1], "%d", &n)
		if n > len(has) || has[n-1] != batch[len(batch)-1] {
			batches = append(batches, batch)
		}
	}
	return batches
}

var events = []struct {
	name   string
	happen func(*world)
}{
	{"p sends", func(w *world) { w.add(&w.Producers[0]) }},
	{"q sends", func(w *world) { w.add(&w.Producers[1]) }},
	{"p repeats", func(w *world) { w.send(&w.Producers[0]) }},
	{"p goes on from the branch's number", func(w *world) {
		p := &w.Producers[0]
		if n := len(w.Folder.Has["p"]); n < len(p.Batches) {
			p.Batches, p.Next, p.Sent, p.Letter, w.Reused = p.Batches[:n], n+1, n, p.Letter+1, true
		}
	}},
	{"poll", (*world).poll},
	{"accept-loss", (*world).accept},
	{"crash", (*world).start},
	{"snapshot", func(w *world) { w.SavedFolder, w.SavedNote = w.Folder, w.Note }},
	{"old folder", func(w *world) { w.replace(w.SavedFolder) }},
	{"empty folder", func(w *world) { w.replace(folder{}) }},
	{"restore", func(w *world) { w.restore(Unconfirmed) }},
	{"old machine", func(w *world) { w.loseNote(w.SavedNote); w.replace(w.SavedFolder) }},
	{"empty machine", func(w *world) { w.loseNote(noteFile{}); w.replace(folder{}) }},
	{"restore on a new machine", func(w *world) { w.loseNote(noteFile{}); w.restore(); w.notice() }},
}

// wrong says which promise a world breaks, if any.
func (w *world) wrong() string {
	s, careful := w.Folder.State, w.Producers[0].Careful
	if s.Behind() && !w.Troubled {
		return "it is behind, though no disk was replaced"
	}
	for _, batch := range w.lacking() {
		switch {
		case s.Behind():
		case !w.NoteLost:
			return "it has its note, but counts without " + batch
		case careful && w.Noticed[batch[:1]] && !w.Reused && s.Noted == nil:
			return "it knew of a loss and of this producer, but counts without " + batch
		}
	}
	if w.Reused {
		return ""
	}
	// Now the faults end. Each producer goes on until it has had a new batch acknowledged.
	end := w.clone()
	end.poll()
	for i := range end.Producers {
		p := &end.Producers[i]
		for requests, goal := 0, len(p.Batches)+1; p.Next <= goal; requests++ {
			if requests > 4*goal {
				return p.Name + " is stuck"
			}
			end.add(p)
		}
	}
	switch s := end.Folder.State; {
	case len(end.lacking()) > 0 || len(s.Owed) > 0:
		return fmt.Sprintf("after the replay it lacks %v, and owes %v", end.lacking(), s.Owed)
	case w.NoteLost && s.Unheard[Nameless]: // the backup has no producer that could speak for it
	case s.Behind() && (careful && !s.Unheard[Unconfirmed] || !w.NoteLost && !w.Accepted):
		return fmt.Sprintf("after the replay it still waits for %v", s.Unheard)
	}
	return ""
}

func TestEveryShortHistoryAgainstTheModel(t *testing.T) {
	t.Parallel()
	for _, careful := range []bool{false, true} {
		// In the second, q is a producer that neither the snapshot nor the mark knows.
		for _, known := range []int{2, 1} {
			t.Run(fmt.Sprintf("careful=%t known=%d", careful, known), func(t *testing.T) {
				t.Parallel()
				w := &world{Acked: map[string]bool{}, Noticed: map[string]bool{}}
				for i, name := range []string{"p", "q"} {
					w.Producers[i] = producer{Name: name, Careful: careful, Next: 1, Letter: 'a'}
				}
				w.start()
				for i := range known {
					w.add(&w.Producers[i])
				}
				w.poll()
				w.SavedFolder, w.SavedNote = w.Folder, w.Note
				w.add(&w.Producers[0])
				walk(t, w, *depth)
			})
		}
	}
}

var depth = flag.Int("depth", tier.Size(4, 6), "how many events the model's histories have")

// walk visits each world that so many events can lead to, the nearest first.
func walk(t *testing.T, first *world, depth int) {
	seen, worlds := map[uint64]bool{}, []*world{first}
	for left := depth; left > 0; left-- {
		var next []*world
		for _, from := range worlds {
			for _, e := range events {
				w := from.clone()
				w.story += e.name + "; "
				e.happen(w)
				key := w.key()
				if seen[key] {
					continue
				} else if why := w.wrong(); why != "" {
					t.Fatalf("%s%s\n%+v", w.story, why, w.Folder)
				}
				seen[key] = true
				if left > 1 {
					next = append(next, w)
				}
			}
		}
		worlds = next
	}
	t.Logf("%d worlds", len(seen))
}

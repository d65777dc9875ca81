package branch

import (
	"context"
	"errors"
	"io"
	"math"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/textfile"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	maxBody = 32 << 20
	// intakeLimit bounds the bodies in progress, and so the memory of their
	// batches. It leaves room for small ones beside one of the largest.
	intakeLimit = maxBody + 16<<20
	// requestCost is charged for a request's buffers and goroutine.
	requestCost = 16 << 10
	// Bodies of over smallBody leave smallRoom of the intake to the others.
	smallBody, smallRoom = 64 << 10, 2 << 20
	// stallPatience is how long such a body may stand still in another's way.
	stallPatience = 10 * time.Second
)

const (
	typeTSV  = "text/tab-separated-values"
	typeJSON = "application/json"
)

var numberings = map[string]repair.Numbering{"": repair.Unstated, client.NumberRemembered: repair.Newest, client.NumberAsked: repair.Asked}

func (n *Node) serveUpdates(w http.ResponseWriter, r *http.Request) error {
	body := &meteredBody{source: r.Body, intake: &n.intake, refused: &n.intakeRefusals}
	body.hangUp = func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) } // every real connection has deadlines
	err := n.ingest(w, r, body)
	body.release()
	// Many clients read no reply until they have sent the whole body, and would
	// see a broken pipe instead of the reason. A client that is waiting for 100 Continue has no body to drain.
	if err != nil && (body.read > 0 || r.Header.Get("Expect") == "") {
		_, _ = io.CopyN(io.Discard, r.Body, 2*maxBody)
	}
	return err
}

func (n *Node) ingest(w http.ResponseWriter, r *http.Request, body *meteredBody) error {
	query := httpapi.ParseQuery(r)
	producer, number := query.Text("producer"), query.Uint("batch", 0, 1, math.MaxInt64)
	if query.Has("producer") != query.Has("batch") {
		query.Failf("give both producer and batch, or neither")
	} else if query.Has("producer") {
		if err := store.CheckProducer(producer); err != nil {
			query.Failf("%v", err)
		} else if _, isReport := repair.Reporter(producer); isReport && number == 1 {
			query.Failf("a name that ends in .lost- and a number is for the report of a loss: give the producer another name")
		}
	}
	if err := query.Err(); err != nil {
		return err
	}
	decode, err := chooseDecoder(r.Header)
	if err != nil {
		return err
	}
	numbering, known := numberings[r.Header.Get(client.NumberingHeader)]
	if !known {
		return httpapi.Problemf(http.StatusBadRequest, "%s must be %s or %s", client.NumberingHeader, client.NumberRemembered, client.NumberAsked)
	}
	partial, err := partialCounters(r.Header, n.config.Counters)
	if err != nil {
		return err
	}
	// A disk must see the producer's newest batch before a replay, or it would not know what it lacks.
	if epoch := r.Header.Get(client.EpochHeader); epoch == wire.FormatEpoch(n.store.Epoch()) {
		numbering = repair.Replayed
	} else if epoch != "" {
		problem := httpapi.Problemf(http.StatusPreconditionFailed, "the branch is in another epoch than this replay: send the newest batch first; nothing was applied")
		problem.Overtaken = true
		return problem
	}
	lines, err := readLines(r.Header)
	if err != nil {
		return err
	}
	if lines == nil && n.isOldShipper(r, producer) {
		return errOldShipper
	}
	marks, err := readMarks(r.Header)
	if err != nil {
		return err
	}
	// A body of known length is admitted whole, or two large ones could each stop the other halfway.
	if err := body.reserve(max(r.ContentLength, 0)); err != nil {
		return err
	}
	batch := n.store.NewBatch(producer, number)
	told, err := decode(textfile.NewReader(body), n.config.Counters, batch.AddOf)
	if body.err != nil || err != nil {
		batch.Discard()
	}
	if body.err != nil {
		return body.err
	} else if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "%v; nothing was applied", err)
	}
	if told[item.Clients].named|told[item.Agents].named != 0 && n.settings.unheard() {
		batch.Discard()
		return errPersonalUnheard
	}
	// Shippers wait by themselves, and a log's batch with no lines has no time.
	if (lines == nil || batch.Len() > 0) && r.Header.Get(client.SourceHeader) == "" && !importName.MatchString(producer) {
		if err := n.awaitImport(); err != nil {
			batch.Discard()
			return err
		}
	}
	if err := n.noteReportedLoss(r, producer, number, marks.isNew, batch); err != nil {
		batch.Discard()
		return err
	}
	if err := n.noteSource(r.Header, batch); err != nil {
		batch.Discard()
		return err
	}
	batch.Numbered(numbering, marks.isNew)
	batch.Identify(r.Header.Get(client.BatchIDHeader))
	onlyIfSeen(batch, producer, r.Header.Get(client.NamesakesHeader))
	for of, n := range told {
		if partly := partial[of] | n.named&n.omitted; item.Space(of) == item.Objects {
			batch.Names(n.named)
			batch.Partial(partly)
		} else if n != (naming{}) || partial[of] != partial[item.Objects] || lines != nil && partial[of] != 0 {
			batch.NamesOf(item.Space(of), n.named, partly)
		}
	}
	ofLog := lines != nil
	// An old shipper announces itself so before it can be known, which must not stand in the way of its old lines.
	if lines == nil && number == 1 && batch.Len() == 0 {
		lines = new(window.Lines)
	}
	if lines != nil {
		batch.OfLog(lines)
	}
	if text := r.Header.Get(client.BookmarkHeader); len(text) <= client.MaxBookmarkBytes {
		batch.Bookmark(text)
	}
	if marks.overflow {
		batch.AllowOverflow()
	}
	if marks.lacksKeys {
		batch.LacksKeys()
	}
	mustBeNew := marks.isNew && batch.Len() > 0
	// A sender that has closed its half of the connection counts as gone, but still waits to hear whether the batch applied.
	applied, err := n.store.Apply(context.WithoutCancel(r.Context()), batch)
	if ofLog && (err == nil || errors.As(err, new(*store.SkipError))) {
		n.shippers.hear(producer)
	}
	if n.isNews(producer, number, applied, err) || err == nil && lines != nil && len(lines.Gaps) > 0 && !n.feeds.toldOfGap.Swap(true) {
		n.knocker.knock()
	}
	if skip, ok := errors.AsType[*store.SkipError](err); ok {
		problem := httpapi.Problemf(http.StatusConflict, "%v", skip)
		problem.ExpectedBatch, problem.Epoch = skip.Expected, wire.FormatEpoch(applied.Epoch)
		return problem
	} else if taken, ok := errors.AsType[*store.TakenError](err); ok {
		problem := httpapi.Problemf(http.StatusPreconditionFailed, "%v", taken)
		problem.LastBatch, problem.OwedBatch, problem.Epoch = taken.Last, taken.Owed, wire.FormatEpoch(applied.Epoch)
		return problem
	} else if err != nil {
		return explain(err)
	} else if applied.Duplicate && mustBeNew {
		// Not 412, after which a producer takes another number: this may be one request, repeated on its way.
		return httpapi.Problemf(http.StatusUnprocessableEntity, "this batch is called new, but the branch has the same increments under its number, "+
			"and has not added them again. If it is a retry, leave out %s. If it is another batch, send it as batch %d", client.NewBatchHeader, n.store.NextBatch(producer))
	}
	receipt := client.Receipt{
		Epoch: wire.FormatEpoch(applied.Epoch), Seq: applied.Seq, Duplicate: applied.Duplicate,
		OwedBatch: n.store.Health().Owed[producer], LastBatch: applied.Through, Withheld: strings.Join(applied.Withheld.Names(), ","),
	}
	if history := n.store.History(producer, number); history != 0 {
		receipt.History = strconv.FormatUint(history, 16)
	}
	if applied.Duplicate {
		if last := n.store.NextBatch(producer) - 1; last > number {
			receipt.LastBatch = last
		}
	}
	return httpapi.WriteJSON(w, receipt)
}

// partialCounters returns for each space the counters that a batch says it has for only part of its traffic.
// A name that means nothing here may be a misspelling of one that does, so it is refused.
func partialCounters(header http.Header, counters []string) (partial [item.Spaces]item.CounterSet, _ error) {
	for name := range strings.SplitSeq(strings.Join(header.Values(client.PartialHeader), ","), ",") {
		name = strings.TrimSpace(name)
		space, isSpace := strings.CutPrefix(name, client.PartialSpace)
		if i := slices.Index(counters, name); i >= 0 {
			for of := range partial {
				partial[of] = partial[of].With(i)
			}
		} else if of, _ := item.ParseSpace(space); isSpace && of != item.Objects {
			partial[of] = ^item.CounterSet(0)
		} else if name != "" && !slices.Contains(item.DefaultCounters(), name) { // a shipper lists those at any branch
			return partial, httpapi.Problemf(http.StatusBadRequest, "%s names %.40q, but the counters are %s; nothing was applied", client.PartialHeader, name, strings.Join(counters, ", "))
		}
	}
	return partial, nil
}

func chooseDecoder(header http.Header) (decoder, error) {
	if coding := header.Get("Content-Encoding"); coding != "" && coding != "identity" {
		return nil, httpapi.Problemf(http.StatusUnsupportedMediaType, "send the body without a Content-Encoding")
	}
	mediaType := header.Get("Content-Type")
	if mediaType != typeTSV && mediaType != typeJSON {
		mediaType, _, _ = mime.ParseMediaType(mediaType)
	}
	switch mediaType {
	case typeTSV:
		return decodeTSV, nil
	case typeJSON:
		return decodeJSON, nil
	}
	return nil, httpapi.Problemf(http.StatusUnsupportedMediaType, "Content-Type must be %s or %s, not %q", typeTSV, typeJSON, header.Get("Content-Type"))
}

// explain turns the store's refusals into problems.
func explain(err error) error {
	if full, ok := errors.AsType[*store.OverflowError](err); ok {
		problem := httpapi.Problemf(http.StatusBadRequest, "%q: %v; nothing was applied", full.Key, err)
		problem.FullKey = full.Key
		return problem
	}
	if rival, ok := errors.AsType[*store.RivalError](err); ok {
		problem := httpapi.Problemf(http.StatusBadRequest, "%v; nothing was applied", err)
		problem.Rival = rival.Rival
		return problem
	}
	switch {
	case errors.Is(err, store.ErrInvalid):
		return httpapi.Problemf(http.StatusBadRequest, "%v; nothing was applied", err)
	case errors.Is(err, store.ErrCondition):
		problem := httpapi.Problemf(http.StatusPreconditionFailed, "the batches of another outbox of this name have changed since the shipper looked; nothing was applied")
		problem.Overtaken = true
		return problem
	case errors.Is(err, store.ErrOverloaded):
		return errOverloaded
	case errors.Is(err, store.ErrFull):
		return httpapi.Problemf(http.StatusInsufficientStorage, "%v", err)
	case errors.Is(err, store.ErrDisk):
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v", err)
	}
	return err
}

var (
	errOverloaded = httpapi.Laterf(http.StatusTooManyRequests, "the branch has more batches in hand than it can take: send this one again shortly")
	errTooLarge   = httpapi.Problemf(http.StatusRequestEntityTooLarge, "a body is at most %d MiB: split the batch", maxBody>>20)
)

// A meteredBody charges what it reads to the node's intake.
type meteredBody struct {
	source         io.Reader
	intake         *atomic.Int64
	read, reserved int64
	// refused counts the bodies for which the intake has had no room.
	refused *atomic.Int64
	// hangUp makes a read of the source fail.
	hangUp func()
	// err is what the caller must be told, whatever the decoder makes of it.
	err error
}

// reserve makes room for a body of the given length.
func (b *meteredBody) reserve(length int64) error {
	more, limit := requestCost+length-b.reserved, int64(intakeLimit)
	if length > smallBody {
		limit -= smallRoom
	}
	switch {
	case length > maxBody:
		return errTooLarge
	case more <= 0:
	case b.intake.Add(more) > limit:
		b.intake.Add(-more)
		b.refused.Add(1)
		return errOverloaded
	default:
		b.reserved += more
	}
	return nil
}

func (b *meteredBody) release() { b.intake.Add(-b.reserved) }

// readSource hangs up on a sender that stalls, once another has been refused meanwhile. A pause of the branch itself is no stall.
func (b *meteredBody) readSource(p []byte) (int, error) {
	if b.reserved <= requestCost+smallBody {
		return b.source.Read(p)
	}
	reading, done := context.WithCancel(context.Background())
	refused, watched := b.refused.Load(), make(chan struct{})
	watch := time.AfterFunc(time.Second, func() {
		defer close(watched)
		for wait := stallPatience - time.Second; uptime.SleepAwake(reading, wait); wait = time.Second {
			if b.refused.Load() > refused {
				b.hangUp()
				return
			}
		}
	})
	n, err := b.source.Read(p)
	done()
	if !watch.Stop() {
		<-watched
	}
	return n, err
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.readSource(p)
	b.read += int64(n)
	b.err = b.reserve(b.read)
	if b.read == int64(n) && n >= 2 && (p[0] == 0) != (p[1] == 0) {
		b.err = httpapi.Problemf(http.StatusBadRequest, "the body seems to be UTF-16 with no byte-order mark: send UTF-8; nothing was applied")
	}
	if b.err == nil && err != nil && err != io.EOF {
		b.err = httpapi.Problemf(http.StatusRequestTimeout, "the body was cut short (%v); nothing was applied, so send it again", err)
	}
	if b.err != nil {
		return 0, b.err
	}
	return n, err
}

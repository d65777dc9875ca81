package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// updateTimeout ends one attempt at a branch that has hung. Trying again is safe, since batches are numbered.
const updateTimeout = time.Minute

// NewBatchHeader, set to "true", says that no batch of this number has been sent before.
// A branch that has lost one of that number refuses it with 412, and one that has the same increments under it with 422.
const NewBatchHeader = "Treetop-New-Batch"

// BatchIDHeader has any text that is drawn at random for each batch, and is the same in its retries and replays.
// A branch that has lost the batch then takes no other for it, though that has the same number and increments.
const BatchIDHeader = "Treetop-Batch-Id"

// NumberingHeader says how the producer came by the batch's number.
const NumberingHeader = "Treetop-Numbering"

const (
	// NumberRemembered means that the branch has acknowledged every earlier number. A skip is then always a loss.
	// Without EpochHeader it also means that the producer has sent no later number.
	NumberRemembered = "remembered"
	// NumberAsked means that the producer has only the branch's word for it. A branch that is
	// waiting to hear how far the producer had got then stays behind until the loss is accepted.
	NumberAsked = "asked"
)

// EpochHeader is on a batch that is not its producer's newest. It has the epoch in which the branch last saw the newest.
// In any other the branch may have another disk, so it applies nothing, and replies with a Problem that says Overtaken.
const EpochHeader = "Treetop-Replay-Epoch"

// PartialHeader lists, with commas between, the counters that a batch has for only part of its traffic, and such spaces after PartialSpace.
const PartialHeader = "Treetop-Partial-Counters"

// LossHeader is on the empty batch that stands in for one that is gone. It has the number under which the loss was reported,
// so that a branch whose disk has gone back since that report cannot take the empty batch for the real one.
const LossHeader = "Treetop-Reported-Loss"

// GoneHeader goes with LossHeader. It has the last of the numbers, from the batch's own on, whose batches are all gone.
// The branch applies an empty batch for each, but no more than MaxStandIns, and its Receipt says how far it got.
const (
	GoneHeader  = "Treetop-Gone-Through"
	MaxStandIns = 1 << 14
)

// LossReport is the producer in whose batches a skip reports that one of producer's is gone.
func LossReport(producer string, number uint64) string {
	return fmt.Sprintf("%s.lost-%d", producer, number)
}

// OverflowHeader, set to "true", lets a full branch count the batch's new keys as OtherKey instead of refusing it.
const OverflowHeader = "Treetop-Allow-Overflow"

// LacksKeysHeader, set to "true", says that keys were taken out of the batch because their counters are full.
const LacksKeysHeader = "Treetop-Lacks-Keys"

// BookmarkHeader says, in the producer's own words, how far in its source the batch reaches. The branch keeps
// that of a producer's last batch, also in backups, unless it has more than MaxBookmarkBytes.
const (
	BookmarkHeader   = "Treetop-Bookmark"
	MaxBookmarkBytes = 128
)

// A Receipt says that a batch is on the branch's disk.
type Receipt struct {
	// Epoch is new each time that the branch starts.
	Epoch string `json:"epoch"`
	// Seq counts the batches that the branch has applied, from all producers.
	Seq uint64 `json:"seq"`
	// Duplicate means that the branch already had these very contents under this number.
	Duplicate bool `json:"duplicate"`
	// LastBatch, if not 0, is a later batch of this producer that the branch has. Only a duplicate gets it, or a batch with GoneHeader.
	LastBatch uint64 `json:"last_batch,omitempty"`
	// OwedBatch, if not 0, is a later batch of this producer that the branch once had and has lost.
	OwedBatch uint64 `json:"owed_batch,omitempty"`
	// History is a digest of the producer's batches up to this one. A duplicate has the same, unless the branch has other batches by then.
	History string `json:"history,omitempty"`
	// Withheld lists, with commas between, the personal spaces of the batch that were not stored, because the fleet has not turned them on.
	Withheld string `json:"withheld,omitempty"`
}

// A TakenError says that a batch was not applied, because the branch has a batch under its number
// and does not know that for the same one.
type TakenError struct {
	// Last is the producer's last batch at the branch, and Epoch is as in a Receipt.
	Last  uint64
	Epoch string
	// TooOld means that the branch cannot compare the two. Otherwise they differ.
	TooOld bool

	problem *Problem
}

func (e *TakenError) Error() string { return e.problem.Error() }
func (e *TakenError) Unwrap() error { return e.problem }

// asTaken turns the refusal of a batch of this number into a *TakenError, if it is one.
func asTaken(err error, number uint64) error {
	switch p, refused := errors.AsType[*Problem](err); {
	case refused && p.Status == http.StatusPreconditionFailed && p.LastBatch >= number:
		return &TakenError{Last: p.LastBatch, Epoch: p.Epoch, problem: p}
	case refused && p.Status == http.StatusConflict && p.ExpectedBatch > number:
		return &TakenError{Last: p.ExpectedBatch - 1, Epoch: p.Epoch, TooOld: true, problem: p}
	}
	return err
}

// ErrGone is what a Delivery's Earlier returns for a batch that can never be made again.
var ErrGone = errors.New("the batch can no longer be made")

// A Delivery is one numbered batch, and the means to make those before it again.
type Delivery struct {
	// Producer numbers its batches 1, 2, 3… and one number always means the same
	// increments. Number is its newest.
	Producer string
	Number   uint64
	Batch    *Batch
	// Bookmark, if set, is sent with Batch: see BookmarkHeader.
	Bookmark string
	// New means that the producer has never sent a batch of this number, as far as it knows.
	// A Batch with no id then gets one for the attempts of this call: see Batch.SetID.
	New bool
	// Asked means that Number comes from ExpectedBatch, and not from the producer's own record.
	Asked bool
	// Final means that the batch can have no other number. If the branch has another under this one, it is reported as lost.
	Final bool
	// Rerun means that the producer makes the same batches in every run, so any later ones that the branch is owed will follow.
	Rerun bool
	// Earlier returns a batch that the branch once had and has lost, or ErrGone.
	// It is called with rising numbers. Nil means that all are gone.
	Earlier func(number uint64) (*Batch, error)
	// EarlierBookmark, if set, returns the bookmark of the batch that Earlier has just made, or "".
	EarlierBookmark func(number uint64) string
	// Before, if set, is called before each attempt at Batch. Its error counts as that attempt's,
	// or ends the delivery if it is final.
	Before func() (final bool, _ error)
	// Refused, if set, is asked about a batch whose content the branch will never take. It returns
	// a batch with fewer keys to send in its place, or ErrGone, or an error that ends the delivery.
	Refused func(batch *Batch, why *Problem) (*Batch, error)
	// Seen, if set, returns the NamesakesHeader for an attempt at any batch. A refusal for it is a failure
	// like any other, so it must be brought up to date after one.
	Seen func() string
	// Source, if set, returns the SourceHeader for a batch, or nil.
	Source func(number uint64) *LogSource
	// Retrying, if set, is told of each failure after which Deliver will try again.
	Retrying func(error)

	// drawnID is the id of a New batch that has none of its own, or 0.
	drawnID uint64
	// replaying, if set, is called before a replay from next.
	replaying func(next uint64, epoch string)
	// reportedAs keeps the number under which batches were reported as gone, or 0, over the calls that deliver
	// one batch. A report under another number would undo an acceptance of the loss.
	reportedAs *uint64
}

// Deliver returns once the branch holds the producer's batches 1 to Number. It
// is for programs that keep their own record of what they sent; others use a Producer.
//
// Any disk must see the newest batch before a replay, or it would not know how much it lacks.
// So a replay begins anew whenever the branch may have been given another.
//
// It bears with a branch that is down, busy or full until ctx ends. After an
// error the batch may or may not have been applied: deliver it again.
// The receipt is a Duplicate only if the branch had the batch before this call.
// If it has another under Number, the error is a *TakenError.
//
// A batch that is gone is replaced by an empty one, so that later ones can
// follow. That alone would hide the loss. So the branch is first shown a skip in
// the batches of the producer "NAME.lost-NUMBER", which nobody will ever fill:
// it then stays behind, and out of exact answers, until an administrator
// accepts the loss. The same is done if the branch is owed a batch that the
// producer has forgotten too, since new ones would otherwise pass for it.
func (c *Client) Deliver(ctx context.Context, d Delivery) (Receipt, error) {
	var (
		number    = d.Number
		sent      bool   // some attempt of this call may have applied Number
		confessed uint64 // the batch whose loss the branch knows of, if it has not failed since
		epoch     string // of the process that has seen the skip, if it is known
		retry     = backoff{tell: d.Retrying}
		ahead     lookahead
	)
	d.reportedAs = cmp.Or(d.reportedAs, new(uint64))
	if d.New && d.Batch.id == 0 {
		d.drawnID = rand.Uint64()
	}
	for {
		var receipt Receipt
		isNew := d.New && number == d.Number && !sent
		batch, err := ahead.batch(&d, number)
		if err != nil && !errors.Is(err, ErrGone) {
			return Receipt{}, fmt.Errorf("making batch %d again: %w", number, err)
		}
		if number == d.Number && d.Before != nil {
			var final bool
			final, err = d.Before()
			if final {
				return Receipt{}, err
			}
		}
		offered := err == nil
		if offered {
			receipt, err = c.offerBatch(ctx, &d, number, batch, isNew, epoch)
		}
		if errors.Is(err, ErrGone) {
			err = nil
			if confessed == 0 {
				confessed = min(cmp.Or(*d.reportedAs, number), number)
				err, *d.reportedAs = c.confess(ctx, d, confessed), confessed
			}
			if err == nil {
				standIn := NewBatch(d.Batch.counters...)
				standIn.reportedLoss, standIn.goneThrough = confessed, ahead.goneThrough(&d, number)
				receipt, err = c.post(ctx, d.Producer, number, standIn, false, NumberRemembered, "", "", d.onlyIn(number, epoch), nil)
			}
		}
		taken, isTaken := errors.AsType[*TakenError](err)
		if isTaken {
			receipt, err = Receipt{Epoch: taken.Epoch, Duplicate: true, OwedBatch: taken.problem.OwedBatch}, nil
			// Only a last batch from before store format 5 has no digest. It is this one, if that was sent before.
			isTaken = !taken.TooOld || taken.Last > number || d.New && d.Batch.Len() > 0
		}
		answered := err == nil // if so, a failure below must lead to the same receipt again
		if err == nil && receipt.OwedBatch > d.Number && !d.Rerun {
			err = c.confess(ctx, d, receipt.OwedBatch)
		}
		if err == nil && isTaken && (d.Final || number < d.Number) {
			err = c.confess(ctx, d, number)
		}
		p, refused := errors.AsType[*Problem](err)
		skip := refused && p.Status == http.StatusConflict && 0 < p.ExpectedBatch && p.ExpectedBatch < number
		switch {
		case skip && number != d.Number:
			number = d.Number
		case skip:
			number, confessed, epoch = p.ExpectedBatch, 0, p.Epoch
			if d.replaying != nil {
				d.replaying(number, epoch)
			}
		case err == nil && number == d.Number && isTaken:
			return Receipt{}, taken
		case err == nil && number == d.Number:
			receipt.Duplicate = receipt.Duplicate && !sent
			return receipt, nil
		case err == nil && (receipt.Duplicate || epoch != "" && epoch != receipt.Epoch):
			number = d.Number
		case err == nil:
			number, epoch, retry.pause = min(max(number, receipt.LastBatch)+1, d.Number), receipt.Epoch, 0
		default:
			overtaken := refused && p.Overtaken // the batch was not applied, so it is as new as before
			sent, confessed = sent || offered && number == d.Number && !overtaken, 0
			// Behind a limit on the rate, the newest batch would use up every turn.
			if busy := refused && (p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable); !answered && !busy {
				number = d.Number
			}
			if err := retry.after(ctx, err); err != nil {
				return Receipt{}, err
			}
		}
	}
}

func (d Delivery) batch(number uint64) (*Batch, error) {
	switch {
	case number == d.Number:
		return d.Batch, nil
	case d.Earlier == nil:
		return nil, ErrGone
	}
	return d.Earlier(number)
}

// onlyIn returns the EpochHeader for a batch. Any disk may see the newest.
func (d Delivery) onlyIn(number uint64, epoch string) string {
	if number == d.Number {
		return ""
	}
	return epoch
}

// offerBatch posts a batch, and gets past the refusals that the same request would meet for ever.
func (c *Client) offerBatch(ctx context.Context, d *Delivery, number uint64, batch *Batch, isNew bool, epoch string) (Receipt, error) {
	numbering := NumberRemembered
	if d.Asked && number == d.Number {
		numbering = NumberAsked
	}
	var bookmark string
	if number == d.Number {
		bookmark = d.Bookmark
	} else if d.EarlierBookmark != nil {
		bookmark = d.EarlierBookmark(number)
	}
	var source *LogSource
	if d.Source != nil {
		source = d.Source(number)
	}
	for {
		var seen string
		if d.Seen != nil {
			seen = d.Seen()
		}
		sent := *batch
		if number == d.Number {
			sent.id = cmp.Or(sent.id, d.drawnID)
		}
		receipt, err := c.post(ctx, d.Producer, number, &sent, isNew, numbering, bookmark, seen, d.onlyIn(number, epoch), source)
		p, refused := errors.AsType[*Problem](err)
		switch {
		case !refused || p.Overtaken || errors.As(err, new(*TakenError)):
			return receipt, err
		case isNew && p.Status == http.StatusPreconditionFailed:
			// The loss is recorded first, so that no answer sees the new batch in place of the lost one.
			err, isNew = c.confess(ctx, *d, p.OwedBatch), false
		case isNew && p.Status == http.StatusUnprocessableEntity:
			err, isNew = nil, false // the receipt will say Duplicate
		case d.Refused != nil && (p.Status == http.StatusBadRequest || p.Status == http.StatusRequestEntityTooLarge):
			keys := batch.Len()
			batch, err = d.Refused(batch, p)
			if err == nil && batch.Len() >= keys {
				err = p
			}
			if err == nil && number == d.Number {
				d.Batch = batch // if the reply is lost, the next attempt must have the same contents
			}
		}
		if err != nil {
			return Receipt{}, err
		}
	}
}

// confess makes the branch owe a batch that will never come.
func (c *Client) confess(ctx context.Context, d Delivery, lost uint64) error {
	_, err := c.post(ctx, LossReport(d.Producer, lost), 2, NewBatch(d.Batch.counters...), false, NumberRemembered, "", "", "", nil)
	if p, ok := errors.AsType[*Problem](err); ok && p.Status == http.StatusConflict {
		return nil
	}
	return err
}

// ExpectedBatch returns the number that the branch expects next from a producer,
// which is 1 if it has never heard of it. It makes one attempt.
func (c *Client) ExpectedBatch(ctx context.Context, producer string) (uint64, error) {
	var reply struct {
		Expected uint64 `json:"expected_batch"`
	}
	err := c.callBranch(ctx, http.MethodGet, "/v1/producers/"+segment(producer), http.Header{}, nil, &reply)
	if err == nil && reply.Expected == 0 {
		err = errNotBranch
	}
	return reply.Expected, err
}

func (c *Client) post(ctx context.Context, producer string, number uint64, batch *Batch, isNew bool, numbering, bookmark, seen, epoch string, source *LogSource) (receipt Receipt, err error) {
	query := url.Values{"producer": {producer}, "batch": {strconv.FormatUint(number, 10)}}
	header := http.Header{"Content-Type": {"text/tab-separated-values"}, NumberingHeader: {numbering}}
	header.Set("User-Agent", "treetop") // with Go's own, some names would pass for those of old shippers
	if isNew {
		header.Set(NewBatchHeader, "true")
	}
	if batch.id != 0 {
		header.Set(BatchIDHeader, strconv.FormatUint(batch.id, 16))
	}
	if bookmark != "" {
		header.Set(BookmarkHeader, bookmark)
	}
	if seen != "" {
		header.Set(NamesakesHeader, seen)
	}
	if epoch != "" {
		header.Set(EpochHeader, epoch)
	}
	if source != nil {
		text, _ := json.Marshal(source) // strings and booleans cannot fail
		header.Set(SourceHeader, string(text))
	}
	if batch.mayOverflow {
		header.Set(OverflowHeader, "true")
	}
	if batch.reportedLoss > 0 {
		header.Set(LossHeader, strconv.FormatUint(batch.reportedLoss, 10))
		header.Set(GoneHeader, strconv.FormatUint(batch.goneThrough, 10))
	}
	if batch.lacksKeys {
		header.Set(LacksKeysHeader, "true")
	}
	if batch.ofLog {
		header.Set(LinesHeader, batch.lines.String())
	}
	if len(batch.partial) > 0 {
		header.Set(PartialHeader, strings.Join(batch.partial, ","))
	}
	err = c.callBranch(ctx, http.MethodPost, "/v1/updates?"+query.Encode(), header, batch.encode(), &receipt)
	if err == nil && receipt.Epoch == "" {
		err = errNotBranch
	}
	return receipt, asTaken(err, number)
}

var (
	errNotBranch       = errors.New("the reply is not from a Treetop branch")
	errSeveralBranches = errors.New("updates go to one branch: name a single server")
)

func (c *Client) callBranch(ctx context.Context, method, path string, header http.Header, body []byte, reply any) error {
	if len(c.servers) > 1 {
		return errSeveralBranches
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	var content []byte
	response, err := c.open(ctx, method, c.servers[0]+path, header, body)
	if err == nil {
		content, err = readBody(response)
	}
	if err == nil && json.Unmarshal(content, reply) != nil {
		err = errNotBranch
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.servers[0], err)
	}
	return nil
}

// Permanent reports whether err is a failure that trying again will not cure,
// such as a wrong token, an unknown counter or an untrusted certificate.
func Permanent(err error) bool {
	if p, ok := errors.AsType[*Problem](err); ok {
		return !p.Temporary()
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || errors.Is(err, errNotBranch) || errors.Is(err, errSeveralBranches) ||
		errors.Is(err, errRedirected) || errors.Is(err, http.ErrSchemeMismatch)
}

// A backoff spaces out the attempts at one request.
type backoff struct {
	pause time.Duration
	tell  func(error)
}

// after waits until the next attempt is due, or returns why there will be none.
func (b *backoff) after(ctx context.Context, failure error) error {
	if Permanent(failure) {
		return failure
	}
	if b.tell != nil && ctx.Err() == nil {
		b.tell(failure)
	}
	b.pause = min(max(2*b.pause, firstPause), longestPause)
	pause := b.pause
	if p, ok := errors.AsType[*Problem](failure); ok {
		pause = max(pause, p.RetryAfter)
	}
	select {
	case <-time.After(pause + rand.N(pause/4)):
		return nil
	case <-ctx.Done():
		return errors.Join(failure, ctx.Err())
	}
}

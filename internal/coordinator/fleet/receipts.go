package fleet

// Besides its stamp, each branch keeps receipts: sealed copies of the revocations, settings and accepted losses. The hello
// names ours, and its reply has any others, which go to the ledger. Only then do polls replace them.

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// receiptsPerPoll keeps a poll under a second of the slowest link's share.
	receiptsPerPoll = 2
	// The version of settings is a time. One that is further ahead than this was made up, and could use up the versions.
	mostVersionAhead = 100 * 365 * 24 * time.Hour
)

// receiptText is the JSON of a receipt. Thefts has each sealed anew after one, since the old seal then counts for nothing.
type receiptText struct {
	fleetstate.Receipt
	// WrittenOff has that field of some marks: see acceptances.go.
	WrittenOff map[string][]window.Period `json:"written_off,omitempty"`
	Thefts     int                        `json:"thefts,omitempty"`
}

// sealedPart is what is sealed of a receipt's text. It is too short to pass for a stamp.
func sealedPart(text []byte) []byte {
	sum := sha256.Sum224(text)
	return sum[:]
}

type ownReceipt struct {
	name   string
	id     uint64
	sealed *wire.Receipt
}

// ownReceipts has those of the ledger, as of some rules.
type ownReceipts struct {
	mu    sync.Mutex
	rules roster.Rules
	// all is nil if it has to be made again.
	all         []ownReceipt
	acceptances map[string]receiptText
	// lost is what noteLostZones has kept.
	lost client.Settings

	// noting comes before mu. It guards writtenOff, from which acceptances was made. Changes counts those times.
	noting     sync.Mutex
	writtenOff map[string][]window.Period
	changes    atomic.Uint64
}

func (f *Fleet) ownReceipts() []ownReceipt {
	own, identity := &f.receipts, f.config.Identity
	own.mu.Lock()
	defer own.mu.Unlock()
	if rules := f.ledger.Rules(identity.Authority()); rules != own.rules || own.all == nil {
		own.rules, own.all = rules, []ownReceipt{}
		receipts := map[string]receiptText{}
		maps.Copy(receipts, own.acceptances)
		for name, receipt := range f.ledger.Receipts() {
			receipts[name] = receiptText{Receipt: receipt}
		}
		for name, receipt := range receipts {
			receipt.Thefts = len(identity.StolenAuthorities())
			text, _ := json.Marshal(receipt) // strings cannot fail
			own.all = append(own.all, ownReceipt{name, wire.ReceiptID(text), &wire.Receipt{Text: text, Seal: identity.Seal(sealedPart(text))}})
		}
		for former, next := range identity.Successors() {
			own.all = append(own.all, ownReceipt{wire.SuccessorReceipt(former), wire.ReceiptID(next), &wire.Receipt{Text: next}})
		}
	}
	return own.all
}

// nameReceipts returns the part of a hello that names ours.
func (f *Fleet) nameReceipts() *wire.Receipts {
	named := &wire.Receipts{}
	for _, r := range f.ownReceipts() {
		named.Ids = append(named.Ids, r.id)
	}
	return named
}

// showReceipts gives the ledger those that a coordinator has sealed, and no thief can have. Of the others it notes only the zones.
func (f *Fleet) showReceipts(shown *wire.Receipts) {
	for _, r := range shown.GetWhole() {
		var text receiptText
		part, by, ok := f.config.Identity.Unseal(r.GetSeal())
		switch {
		case !ok || !slices.Equal(part, sealedPart(r.Text)) || json.Unmarshal(r.Text, &text) != nil:
		case by.Stolen:
			f.noteLostZones(text.Settings)
		case text.Settings.Version < time.Now().Add(mostVersionAhead).UnixMilli():
			f.ledger.ShowReceipt(text.Receipt)
			f.recallAcceptances(text.WrittenOff)
		}
	}
}

// heldReceipts is what a session knows of its branch's.
type heldReceipts struct {
	// kept means that the branch's release keeps any.
	kept bool
	ids  []uint64
	// unseen means that it has got a stamp from another coordinator, and so perhaps receipts too.
	unseen bool
	// shown has the ids of those that it has shown so far, while it may have more to show.
	shown []uint64
	// failing means that it saved none of the last that it was given.
	failing bool
}

// mayReplaceReceipts reports whether the ledger knows the branch's stamp, and is in force. The caller holds the branch's mu, as below.
func (s *session) mayReplaceReceipts() bool {
	ours, current := s.branch.fleet.ledger.Stamp()
	return current && s.stamp.is(ours) && !s.branch.fleet.AwaitsWitnesses() || s.dueStamp() != nil
}

// dueReceipts returns what the next poll should say of receipts, or nil.
func (s *session) dueReceipts() (due *wire.Receipts) {
	if !s.receipts.kept {
		return nil
	} else if s.receipts.unseen || s.receipts.shown != nil {
		due = s.branch.fleet.nameReceipts()
		due.Ids = append(due.Ids, s.receipts.shown...)
		return due
	}
	for _, r := range s.branch.fleet.ownReceipts() {
		if len(due.GetWhole()) < receiptsPerPoll && !slices.Contains(s.receipts.ids, r.id) {
			if due == nil {
				due = &wire.Receipts{Whole: map[string]*wire.Receipt{}}
			}
			due.Whole[r.name] = r.sealed
		}
	}
	if due == nil || !s.mayReplaceReceipts() {
		return nil
	}
	return due
}

// hearReceipts takes the reply to a request that had receipts, after its stamp has been heard. It asks for a poll if more are due.
func (s *session) hearReceipts(sent, told *wire.Receipts) {
	s.branch.fleet.showReceipts(told)
	isNew := func(id uint64) bool { return !slices.Contains(s.receipts.ids, id) }
	gave, replaces := len(sent.Whole) > 0, s.mayReplaceReceipts()
	// A reply has room for only a few, and the rest must be seen before any is replaced.
	var shown []uint64
	if len(told.GetWhole()) == wire.MaxShownReceipts && len(s.receipts.shown) < wire.MaxReceipts {
		shown = s.receipts.shown
		for _, r := range told.GetWhole() {
			shown = append(shown, wire.ReceiptID(r.GetText()))
		}
	}
	s.receipts = heldReceipts{
		kept: told != nil, ids: told.GetIds(), shown: shown,
		unseen:  s.receipts.unseen && (gave || !replaces),
		failing: gave && !slices.ContainsFunc(told.GetIds(), isNew),
	}
	if shown != nil || replaces && !s.receipts.failing && s.dueReceipts() != nil {
		signal(s.wake)
	}
}

// lacksReceipts reports whether a poll is needed for them, since questions carry none. It takes the branch's mu.
func (s *session) lacksReceipts() bool {
	s.branch.mu.Lock()
	defer s.branch.mu.Unlock()
	return s.dueReceipts() != nil
}

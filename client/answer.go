package client

import (
	"cmp"
	"strconv"
	"time"

	"github.com/fernway/treetop/internal/core/missing"
)

// A Count is a counter's value. In JSON it is a decimal string, since totals pass 2^53.
type Count uint64

// MarshalText implements encoding.TextMarshaler.
func (c Count) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(c), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Count) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*c = Count(n)
	return err
}

// Status says whether an answer is proven over every branch that was asked about.
type Status string

// The statuses of an answer.
const (
	Exact      Status = "exact"
	Incomplete Status = "incomplete"
)

// Reason says why a branch is missing from an answer.
type Reason = missing.Reason

// The reasons for which a branch can be missing.
const (
	Unreachable Reason = "unreachable" // not connected, or unable to answer
	Late        Reason = "late"        // connected, but past its deadline
	Restarted   Reason = "restarted"   // it lost the pinned snapshot
	Behind      Reason = "behind"      // it came back with less than it once had
	OverBudget  Reason = "over_budget" // the proof needs more of its link than the question may use, or it is Missing.Full
)

// An Answer is the reply to GET /v1/top. Every figure speaks of its Snapshots.
type Answer struct {
	Status Status `json:"status"`
	By     string `json:"by"`
	K      int    `json:"k"`
	// Rounds counts the coordinator's request-and-reply waves. If the question had to be repeated, EarlierRounds of them came before its last asking.
	Rounds        int    `json:"rounds"`
	EarlierRounds int    `json:"earlier_rounds,omitempty"`
	Items         []Item `json:"items"`
	// UnlistedUpper bounds every key that is not in Items. Nil means unbounded.
	UnlistedUpper *Count              `json:"unlisted_upper"`
	Snapshots     map[string]Snapshot `json:"snapshots"`
	Missing       []Missing           `json:"missing"`
	Unverified    *Unverified         `json:"unverified,omitempty"`
	// Answered is set if some branch is Missing. The Items are then chosen by the branches that answered.
	Answered *Turnout `json:"answered,omitempty"`
	// Outsiders are not among the Items, but would be in the top k by their lower bounds, which count the missing branches at their old snapshots.
	Outsiders []Outsider `json:"outsiders,omitempty"`

	// Since and Until are the window really used. Nil is an open end.
	Since *time.Time `json:"since,omitempty"`
	Until *time.Time `json:"until,omitempty"`
	Coverage
	// Before is the window of Question.Compare.
	Before *Earlier `json:"before,omitempty"`
	// Sort is ByRise or empty. By rise, every total and bound of the answer is of rises, but for each item's Now, Before, Also and Answered.
	Sort string `json:"sort,omitempty"`
	// Branches is how many branches the question covers, in roster RosterVersion.
	Branches      int   `json:"branches"`
	RosterVersion int64 `json:"roster_version"`
	// AgeSeconds is how long before the question arrived its snapshots were
	// asked for. It is 0 unless max_age let an earlier answer serve.
	AgeSeconds float64 `json:"age_seconds"`
	// AllTraffic is the sum over every selected key, to about seven digits. It may lack that of missing branches,
	// even where Items have it, so divide by it only in an exact answer.
	AllTraffic float64 `json:"all_traffic"`
	// TrafficIsEstimate means that AllTraffic, Sources and Answered.Traffic may be too large or too small. Some branch has
	// put the filter to only a sample of its keys on disk. The items, their bounds and Status do not rest on that.
	TrafficIsEstimate bool `json:"traffic_is_estimate,omitempty"`
	// Sources has, for each label of Question.Sources, where that traffic is, with the most first.
	Sources map[string][]Source `json:"sources,omitempty"`
	// UncountedEstimate repeats Answered.OthersShareEstimate, if some branch did not answer.
	UncountedEstimate *float64 `json:"uncounted_share_estimate,omitempty"`
	// WaitNeededSeconds is a wait that is enough for an exact answer, when a
	// branch is missing as OverBudget, or was still sending a long list.
	WaitNeededSeconds float64 `json:"wait_needed_seconds,omitempty"`
	// Explain is filled when the question asked for it.
	Explain *Explanation `json:"explain,omitempty"`
}

// ByRise is the Sort of an answer to a question with ByRise.
const ByRise = "rise"

// Earlier is the window with which an answer compares its own.
type Earlier struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	// LengthRatio is its length over that of the answer's own window so far. Steady traffic has so many times as much in it.
	LengthRatio float64 `json:"length_ratio"`
	// These are as in a Coverage.
	PartlyCounted map[string]PartialCount `json:"partly_counted,omitempty"`
	LateStart     *LateStart              `json:"late_start,omitempty"`
	BytesServed   *BytesServed            `json:"bytes_served,omitempty"`
	WrittenOff    []WriteOff              `json:"written_off,omitempty"`
}

// A Turnout tells of the branches that answered. One that is Missing.Answered counts with what it has.
type Turnout struct {
	Branches int `json:"branches"`
	// Traffic is their sum over every selected key, to about seven digits.
	Traffic float64 `json:"traffic"`
	// UnlistedUpper bounds their total of every key that is not in the Items.
	UnlistedUpper Count `json:"unlisted_upper"`
	// Proven means that the Items have all of their top k, each with its total.
	Proven bool `json:"proven"`
	// NeededToChange is the least of the items' NeededToDisplace, or 0 if the list has room for another key.
	NeededToChange Count `json:"needed_to_change"`
	// OthersShareEstimate guesses what share of the counter, from 0 to 1, the other branches usually carry. It goes
	// by all their keys when they were last heard from, or by the selected keys if they had a larger share of those.
	// It takes an unknown branch to be of the mean size, and is not a bound.
	OthersShareEstimate float64 `json:"others_share_estimate"`
}

// An Outsider is a key that the missing branches would bring into the top k.
type Outsider struct {
	Key string `json:"key"`
	Bounds
}

// Covered returns how many of the answer's branches are not missing in any way.
func (a *Answer) Covered() int { return a.Branches - len(a.Missing) }

// Unproven reports whether the branches that are listed as missing are all Missing.Unproven, and there are some.
func (a *Answer) Unproven() bool { return len(a.Missing) > 0 && a.Missing[0].Unproven }

// Unverified marks an answer from a coordinator that cannot confirm its roster, or cannot save
// what it has counted. The answer is then Incomplete even if no branch is missing, and no item is
// Certain: a branch may have been added or revoked, or have lost batches, without its knowing.
type Unverified struct {
	// Since is when the coordinator's trouble began.
	Since time.Time `json:"since"`
	// Reason is for people, and may change between versions.
	Reason string `json:"reason"`
}

// A Coverage says what the batches of an answer have really counted. An exact answer has the true
// sums of those batches, but a batch adds 0 to a counter that it leaves out.
type Coverage struct {
	// Of is the key space of the question, or empty for objects. The other fields speak of that space.
	Of string `json:"of,omitempty"`
	// PartlyCounted has each counter of the question that some of the batches left out, or may have.
	// Its figures then say too little of the traffic, and the answer has no ratio with it.
	PartlyCounted map[string]PartialCount `json:"partly_counted,omitempty"`
	// CountedSince has those of them that the branches count again, or at last, with the time since which all do.
	CountedSince map[string]time.Time `json:"counted_since,omitempty"`
	// LateStart is set if some branches were not counting yet when the window began.
	LateStart *LateStart `json:"late_start,omitempty"`
	// KeptSince is set if the fleet has a retention and the question has no window. The answer
	// then covers all that each branch keeps, which is at least every batch since that time.
	KeptSince *time.Time `json:"kept_since,omitempty"`
	// Removed names, in order, the branches that were heard in or after the window and have since been taken off the roster.
	// The answer lacks their counts, which an earlier answer may have had.
	Removed []RemovedBranch `json:"removed,omitempty"`
	// NotFed names the branches with a Feed that has stopped or is far behind. Their counts are true, but old.
	NotFed []string `json:"not_fed,omitempty"`
	// BytesServed is set if the question has a counter of bytes, and some branches' logs say only
	// what was served, and not what was fetched.
	BytesServed *BytesServed `json:"bytes_served,omitempty"`
	// WrittenOff names, in order, every branch with an accepted loss or gap that could have changed
	// a figure of the answer, in either window of a comparison. The figures lack what was lost.
	WrittenOff []WriteOff `json:"written_off,omitempty"`
	// Closed names, in order, the branches that the question leaves out because they are closed. They are not among its Branches.
	Closed []ClosedBranch `json:"closed,omitempty"`
	// ClosedButCounting names those that were closed for all of the window, yet have counts in it. The figures include them.
	ClosedButCounting []string `json:"closed_but_counting,omitempty"`
	// MinCoverage is the fleet's setting, if it has one and some branch is missing.
	MinCoverage MinCoverage `json:"min_coverage,omitempty"`
}

// A WriteOff names a branch that has lost counts for good: batches that went with a disk, or lines
// in a gap of a log. Its Loss spans all such losses of the branch that touch the answer.
type WriteOff struct {
	Branch string `json:"branch"`
	Loss
}

// BytesServed tells of the branches whose logs do not say what their caches fetched. There,
// bytes_saved is what was served as a hit, and bytes_missed what was served as a miss. Both leave
// out background fetches, and the rest of an object that was fetched to serve a range of it.
type BytesServed struct {
	Branches int `json:"branches"`
	// Examples names the first few.
	Examples []string `json:"examples"`
}

// A PartialCount tells of the branches that have not counted all of one counter in an answer's window.
type PartialCount struct {
	Branches int `json:"branches"`
	// Never is how many of them have no batch in the window that names the counter.
	Never int `json:"never"`
	// Unknown is how many of them have a snapshot in the answer of which it is not known what it counted.
	Unknown int `json:"unknown"`
	// Examples names the first few.
	Examples []string `json:"examples"`
}

// A LateStart tells of the branches that have no batch from before an answer's window. Without a Since, those are
// the ones that have none at all. They add 0 for the time before their first batch, whatever traffic they had.
type LateStart struct {
	Branches int `json:"branches"`
	// Never is how many of them had taken none by the window's end either.
	Never int `json:"never"`
	// WrittenOff is how many of them may well have been counting, but have lost those batches.
	// Coverage.WrittenOff names them.
	WrittenOff int `json:"written_off,omitempty"`
	// Examples names the first few of the others.
	Examples []string `json:"examples"`
	// NothingCounted means that this goes for every branch that the answer has a snapshot of, so its zeros say nothing.
	NothingCounted bool `json:"nothing_counted,omitempty"`
}

// A Source is the branches that have one value of a label.
type Source struct {
	Value    string `json:"value"`
	Branches int    `json:"branches"`
	// Missing is how many of them did not answer, and add nothing to Traffic.
	Missing int `json:"missing"`
	// Traffic is their sum over every selected key, to about seven digits.
	Traffic float64 `json:"traffic"`
}

// An Item is one row of an answer.
type Item struct {
	Rank int    `json:"rank"`
	Key  string `json:"key"`
	// Total is set in exact answers only.
	Total *Count `json:"total,omitempty"`
	Lower Count  `json:"lower"`
	// Upper is nil when nothing bounds the item.
	Upper *Count `json:"upper"`
	// Certain means proven to be in the top k.
	Certain bool `json:"certain"`
	// CertainAmongAnswered means proven to be in the top k of just the branches that are not Missing.
	CertainAmongAnswered bool `json:"certain_among_answered"`
	// AmongAnswered is set if the answer's Answered is. It bounds the total over those branches, and both bounds are nearly always that total.
	AmongAnswered *Bounds `json:"among_answered,omitempty"`
	// NeededToDisplace goes with it. No unlisted key can pass this one, unless it has at least so much more than this one at the other branches.
	NeededToDisplace *Count `json:"needed_to_displace,omitempty"`
	// Before bounds the item's count in the window of Question.Compare, at the same snapshots.
	Before *Bounds `json:"before,omitempty"`
	// Now bounds its count in the answer's own window, if the answer is by rise.
	Now *Bounds `json:"now,omitempty"`
	// Also has the counters of Question.Also, at the same snapshots.
	Also map[string]Bounds `json:"also,omitempty"`
	// HitRatio is the share of the item's requests that were not misses, and ByteHitRatio the share of
	// its bytes that were saved and not missed. Each is set if the answer has both its counters
	// exactly, and neither is PartlyCounted.
	HitRatio     *float64 `json:"hit_ratio,omitempty"`
	ByteHitRatio *float64 `json:"byte_hit_ratio,omitempty"`
	// Answered is only in an incomplete answer to a question with Also or Compare, and only if all its values are known and no branch is Missing.Full.
	Answered *Answered `json:"answered,omitempty"`
}

// Count bounds the item's count in the answer's counter and window, whatever the answer is sorted by.
func (it Item) Count() Bounds { return *cmp.Or(it.Now, &Bounds{it.Lower, it.Upper}) }

// AnsweredTotal returns the item's total over the branches that answered, or nil if that is not known.
func (it Item) AnsweredTotal() *Count {
	b := cmp.Or(it.AmongAnswered, &Bounds{it.Lower, it.Upper})
	if b.Upper == nil || *b.Upper != b.Lower {
		return nil
	}
	return b.Upper
}

// Answered has an item's exact counters over just the branches that answered, and the ratios that those give.
// A branch that is Missing.Answered counts with what it has.
type Answered struct {
	Values       map[string]Count `json:"values"`
	Before       *Count           `json:"before,omitempty"`
	HitRatio     *float64         `json:"hit_ratio,omitempty"`
	ByteHitRatio *float64         `json:"byte_hit_ratio,omitempty"`
}

// Bounds enclose a total. In an exact answer they are equal.
type Bounds struct {
	Lower Count `json:"lower"`
	// Upper is nil when nothing bounds the total.
	Upper *Count `json:"upper"`
}

// A Snapshot names the state of one branch: batches 1 to Seq, or with a window
// or a retention, batches SinceSeq+1 to Seq.
type Snapshot struct {
	Epoch    string    `json:"epoch"`
	Seq      uint64    `json:"seq"`
	SinceSeq *uint64   `json:"since_seq,omitempty"`
	TakenAt  time.Time `json:"taken_at"`
	// Before has the batches of the earlier window, if the branch has compared them.
	Before *Batches `json:"before,omitempty"`
}

// Batches are those from SinceSeq+1 to Seq.
type Batches struct {
	SinceSeq uint64 `json:"since_seq"`
	Seq      uint64 `json:"seq"`
}

// A Violation names the kind of check that a branch's message failed. Later versions may add more.
type Violation = missing.Violation

// The ways to break the protocol.
const (
	ViolationSize     Violation = "size"     // a message is too long, or has too many elements
	ViolationEncoding Violation = "encoding" // it cannot be decoded
	ViolationHello    Violation = "hello"    // the branch's description of itself is impossible
	ViolationSnapshot Violation = "snapshot" // so is a seq or a time
	ViolationStanding Violation = "standing" // or its producers, or its count of accepted losses
	ViolationBody     Violation = "body"     // a reply does not fit the question, or contradicts an earlier one
)

// Missing names a branch that an answer could not fully take into account.
type Missing struct {
	Branch string `json:"branch"`
	Reason Reason `json:"reason"`
	// Violation is set if the branch is unreachable because it broke the protocol.
	Violation Violation `json:"violation,omitempty"`
	// Full is set, with the reason OverBudget, if the branch answered but had no room to count some of the window's traffic by name.
	// What it did count is in the lower bounds, and the rest in every upper bound. Neither a wait nor another coordinator helps.
	Full bool `json:"full,omitempty"`
	// Gap is set, with the reason Behind, if the branch answered but lacks lines of its log that
	// could change the answer. What it does have is in the lower bounds.
	Gap bool `json:"gap,omitempty"`
	// NotCounted is set beside Gap if the branch has no counts in the question's key space for some of
	// the window: its logs do not give such keys, it had not begun to count them, or it has deleted them.
	NotCounted bool `json:"not_counted,omitempty"`
	// Lost is set if the window overlaps a loss of the branch's batches that has been written off. The bounds
	// hold for all that it still has. If nothing else is amiss, the reason is Behind.
	Lost *Loss `json:"lost,omitempty"`
	// Unproven is set, with the reason OverBudget, if the branch answered a question by rise in full, but has too many small rises to rule them all out.
	// Every figure counts it. Branches are listed so only if none is missing in another way.
	Unproven bool `json:"unproven,omitempty"`
	// Silent is set beside Gap or Lost if the branch did not answer to the end, or is left out of a ranking by rise.
	// Those then speak of the snapshot that bounds it.
	Silent bool `json:"silent,omitempty"`
	// Closed is set if the branch is closed now, but may have counts that the question covers.
	Closed bool `json:"closed,omitempty"`
	// Detail is for people, and may change between versions.
	Detail string `json:"detail,omitempty"`
	// LastContact is nil if this coordinator has never heard from the branch.
	LastContact *time.Time `json:"last_contact,omitempty"`
	// SnapshotAgeSeconds is nil if the answer names no snapshot of the branch.
	SnapshotAgeSeconds *float64 `json:"snapshot_age_seconds,omitempty"`
	// WindowShare is how much of the window so far that snapshot covers, from 0 to 1, and 0 without one.
	// It is nil if the window has no start, or the branch has Answered.
	WindowShare *float64 `json:"window_share,omitempty"`
}

// A Loss says when the batches that a branch has lost may have arrived. It spans all such losses in a window.
// Its fields are Since, a *time.Time, and Until, a time.Time. Since is nil if they may be from any earlier time.
type Loss = missing.Loss

// Answered reports whether the branch did answer, and counts with what it has.
func (m Missing) Answered() bool {
	return !m.Silent && (m.Full || m.Gap || m.Unproven || m.Lost != nil)
}

// Why returns "full", "gap", "not_counted", "loss" or "unproven" for a branch that is marked so, and the Reason of any other.
func (m Missing) Why() string {
	switch {
	case m.NotCounted:
		return "not_counted"
	case m.Gap:
		return "gap"
	case m.Unproven:
		return "unproven"
	case m.Full:
		return "full"
	case m.Lost != nil && !m.Silent:
		return "loss"
	}
	return string(m.Reason)
}

// An Explanation tells how an answer was reached.
type Explanation struct {
	// Plan is "adaptive" or "tput".
	Plan string `json:"plan"`
	// Familiar means that the first round asked only for differences.
	Familiar bool `json:"familiar"`
	// SharedBy is how many questions these rounds served.
	SharedBy int     `json:"shared_by"`
	Seconds  float64 `json:"seconds"`
	// OwnSeconds is the part of Seconds spent planning and proving, not waiting.
	OwnSeconds float64 `json:"own_seconds"`
	// CoordinatorSeconds is from the question's arrival until its answer was ready to send. Beyond
	// Seconds it has the wait for the question's turn. The rest of the asker's wait was spent on the way.
	CoordinatorSeconds float64 `json:"coordinator_seconds"`
	Rounds             []Round `json:"rounds"`
}

// A Round is one wave of requests and replies.
type Round struct {
	// Purpose is a word or two, such as "leaders" or "differences".
	Purpose string `json:"purpose"`
	// Tau is the k-th largest lower bound after the round.
	Tau Count `json:"tau"`
	// Alpha is the sum of the round's thresholds as a share of the τ it was planned with.
	Alpha      float64 `json:"alpha"`
	Candidates int     `json:"candidates"`
	Survivors  int     `json:"survivors"`
	Asked      int     `json:"asked"`
	Answered   int     `json:"answered"`
	// BytesSent and BytesReceived count messages over all branches, without packet headers or copies.
	BytesSent     int64 `json:"bytes_sent"`
	BytesReceived int64 `json:"bytes_received"`
	// StartSeconds is measured from the start of the first round's planning.
	StartSeconds float64 `json:"start_seconds"`
	Seconds      float64 `json:"seconds"`
	// WaitedFor is the branch whose reply or deadline ended the round.
	WaitedFor string `json:"waited_for"`
	// HalfSeconds and NinetySeconds are how long it took until half and nine tenths of the
	// branches that were asked had answered or been given up.
	HalfSeconds   float64 `json:"half_seconds"`
	NinetySeconds float64 `json:"ninety_seconds"`
	// Ninetieth divides NinetySeconds, and Last divides Seconds, for the branch that answered
	// then. Each is nil if that branch was given up, or sent its reply in pages.
	Ninetieth *CallTimes `json:"ninetieth,omitempty"`
	Last      *CallTimes `json:"last,omitempty"`
}

// CallTimes divide the time from the start of a round until one branch's reply had been read.
type CallTimes struct {
	// HeldSeconds is the request's wait for the coordinator's port, or for others to share its call.
	HeldSeconds float64 `json:"held_seconds"`
	// ShareSeconds is the wait of request and reply for room in Treetop's share of the link.
	ShareSeconds     float64 `json:"share_seconds"`
	RoundTripSeconds float64 `json:"round_trip_seconds"`
	// SendingSeconds is the rest of the time on the link: for their bytes, for those that went
	// before them, and for a repair. Repaired means that it waited for one, which takes at least a round trip.
	SendingSeconds float64 `json:"sending_seconds"`
	Repaired       bool    `json:"repaired,omitempty"`
	// BranchSeconds is the branch's work on the reply.
	BranchSeconds float64 `json:"branch_seconds"`
	// CoordinatorSeconds is for starting the call and reading the reply, with any wait for a core.
	CoordinatorSeconds float64 `json:"coordinator_seconds"`
}

// An ItemAnswer is the reply to GET /v1/item: one key's counters, and where they come from.
type ItemAnswer struct {
	Status Status `json:"status"`
	Key    string `json:"key"`
	// ByPath means that Key is a path, and that the counts are those of its keys with and without a query.
	ByPath bool `json:"by_path,omitempty"`
	// Lower sums each counter over the branches that answered. Totals repeats
	// it in exact answers only.
	Lower  map[string]Count `json:"lower"`
	Totals map[string]Count `json:"totals,omitempty"`
	// HitRatio and ByteHitRatio are those of Lower, unless one of their counters is PartlyCounted.
	HitRatio     *float64 `json:"hit_ratio,omitempty"`
	ByteHitRatio *float64 `json:"byte_hit_ratio,omitempty"`
	// Holders lists the branches at which some counter is above 0, by name.
	Holders    []Holder            `json:"holders"`
	Snapshots  map[string]Snapshot `json:"snapshots"`
	Missing    []Missing           `json:"missing"`
	Unverified *Unverified         `json:"unverified,omitempty"`
	Since      *time.Time          `json:"since,omitempty"`
	Until      *time.Time          `json:"until,omitempty"`
	Coverage
}

// Branches returns how many branches the question covers.
func (a *ItemAnswer) Branches() int {
	covered := len(a.Snapshots)
	for _, m := range a.Missing {
		if _, named := a.Snapshots[m.Branch]; !named {
			covered++
		}
	}
	return covered
}

// A Holder is one branch's share of an item.
type Holder struct {
	Branch string            `json:"branch"`
	Labels map[string]string `json:"labels"`
	Values map[string]Count  `json:"values"`
}

// Progress describes a question under way, in the reply to GET /v1/questions.
type Progress struct {
	// Tag is the question's tag parameter, by which its asker can find it.
	Tag           string  `json:"tag,omitempty"`
	Seconds       float64 `json:"seconds"`
	Round         int     `json:"round"`
	Purpose       string  `json:"purpose"`
	Asked         int     `json:"asked"`
	Answered      int     `json:"answered"`
	BytesReceived int64   `json:"bytes_received"`
}

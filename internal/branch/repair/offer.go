package repair

// A Numbering is what a producer says of a batch's number.
type Numbering int

const (
	// Unstated is taken to be the producer's own count, but one that may be mistaken.
	Unstated Numbering = iota
	// Newest means that every earlier number has been acknowledged, and no later one has been sent.
	Newest
	// Replayed means that every earlier number has been acknowledged, and later ones have been sent.
	Replayed
	// Asked means that the producer has the number from the branch, so it shows nothing.
	Asked
)

// A Match says how a batch compares with the one that the disk has under its number.
type Match int

const (
	// Unknown means that the disk has no batch of that number, or no digest of it.
	Unknown Match = iota
	// Same means that both add the same to each counter of each key.
	Same
	// Different means that they do not.
	Different
)

// An Offer is a numbered batch that a producer has sent.
type Offer struct {
	Producer  string
	Number    uint64
	Numbering Numbering
	// New means that the producer has never sent this number before.
	New bool
	// Empty means that the batch records nothing.
	Empty bool
	Match Match
	// NoRoom means that the disk can remember no further producer, and this is one.
	NoRoom bool
}

// A Verdict says what becomes of an offer.
type Verdict int

const (
	// Next is the only verdict by which a batch may be applied.
	Next Verdict = iota
	// Duplicate means that the disk has these very contents under this number.
	Duplicate
	// Differs means that it has others.
	Differs
	// TooOld means that it has a batch of this number, and cannot compare the two.
	TooOld
	// NotNew means that the batch is called new, but has the number of a lost one.
	NotNew
	// Early is a skip that is taken for the producer's mistake.
	Early
	// KnownSkip is a skip that shows a loss which is owed or accepted already.
	KnownSkip
	// Lost is a skip that shows a loss which was not known.
	Lost
	// Reverted is Lost, where the process has lost batches that it acknowledged itself.
	Reverted
)

// Judge decides an offer. The change must be durable before the producer is told the verdict.
func (p *Process) Judge(s *State, d Disk, o Offer) (Verdict, Change) {
	last, _ := d.Last(o.Producer)
	verdict := Next
	switch {
	case o.Number <= last && o.Match == Different:
		return Differs, p.judgeOther(s, o, last)
	case o.Number <= last && o.Match == Unknown:
		verdict = TooOld
	case o.Number <= last:
		verdict = Duplicate
	case o.New && o.Number <= s.Owed[o.Producer]:
		return NotNew, Change{}
	case o.Number > last+1:
		return p.judgeSkip(s, d, o)
	}
	if o.Number >= last && (o.New || o.Numbering == Newest || o.Numbering == Asked) {
		return verdict, p.hear(s, d, o)
	}
	return verdict, Change{}
}

// Applied says that an offer whose verdict was Next is being applied.
func (p *Process) Applied(o Offer) {
	if o.New {
		delete(p.accepted, o.Producer) // a later skip under those numbers is of these batches
	}
	if o.New && !o.Empty && p.firstNew[o.Producer] == 0 {
		p.firstNew[o.Producer] = o.Number
	}
}

// judgeOther doubts a disk that has had another batch under the offer's number since before this
// process started. The disk may be an old one, and a later disk may have acknowledged the offer.
// A producer that states its numbering knows whether that is so, and reports the loss itself.
func (p *Process) judgeOther(s *State, o Offer, last uint64) Change {
	mayBeLost := o.Numbering == Unstated && !o.New && !o.Empty
	mayBeOld := last == p.started[o.Producer] || s.Unheard[o.Producer]
	if mayBeLost && mayBeOld && p.accepted == nil && !s.Unheard[Reused] {
		return Change{Doubt: []string{Reused}}
	}
	return Change{}
}

func (p *Process) judgeSkip(s *State, d Disk, o Offer) (Verdict, Change) {
	last, seq := d.Last(o.Producer)
	// A process loses no batch that it has applied, unless it is reverted with its memory.
	appliedHere := last > p.started[o.Producer]
	verdict := Lost
	switch lost := o.Number - 1; {
	case appliedHere && (o.Numbering == Unstated || o.Numbering == Asked):
		return Early, Change{}
	case lost <= s.Owed[o.Producer]:
		verdict = KnownSkip
	case lost <= p.accepted[o.Producer] && !s.Unheard[o.Producer], p.reportsAccepted(o.Producer):
		return KnownSkip, Change{}
	case o.NoRoom:
		return Lost, p.Learn(s, d, Evidence{Batches: map[string]uint64{Nameless: 1}})
	case appliedHere:
		verdict = Reverted
		p.Revert(d)
	}
	var c Change
	// A skip below what is owed comes from the middle of a replay, and says nothing of its end.
	if o.Numbering != Replayed && o.Number >= s.Owed[o.Producer] {
		c = p.hear(s, d, o)
	}
	if o.Numbering == Unstated && !o.New && s.Owed[o.Producer] == 0 { // no mark has told of this loss yet
		c.Shown = map[string]Gap{o.Producer: {o.Number, d.Applied()}}
	}
	c.Owe = s.Lacks(d, map[string]uint64{o.Producer: o.needs()})
	// An acceptance by this process has forgiven whatever else the disk lacks.
	if verdict != KnownSkip && p.accepted == nil {
		p.suspect(s, d, &c, seq)
	}
	return verdict, c
}

// reportsAccepted reports whether a name is the report of a batch whose loss this process has accepted.
func (p *Process) reportsAccepted(name string) bool {
	producer, number, ok := parseReport(name)
	return ok && 0 < number && number <= p.accepted[producer]
}

// needs returns the last batch that a lost disk may have acknowledged, if the offer is the newest.
func (o Offer) needs() uint64 {
	if o.New || o.Empty {
		return o.Number - 1
	}
	return o.Number
}

// hear takes an offer as its producer's newest batch.
func (p *Process) hear(s *State, d Disk, o Offer) (c Change) {
	if o.Numbering == Asked {
		p.asked, c.Asked = true, s.LastAsked <= d.Applied()
	}
	if earlier, ok := p.heard[o.Producer]; ok || len(p.heard) < maxHeard {
		p.heard[o.Producer] = call{max(earlier.newest, o.Number), max(earlier.needs, o.needs())}
	}
	if !s.Unheard[o.Producer] {
		return c
	}
	c.Heard, c.Owe = o.Producer, s.Lacks(d, map[string]uint64{o.Producer: o.needs()})
	if o.Numbering == Asked {
		c.Doubt = []string{Forgetful}
	}
	return c
}

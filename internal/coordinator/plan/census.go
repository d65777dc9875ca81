package plan

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file keeps a census (proof/census.go) up to date, and lift.go uses it.
const (
	// A census has room for censusGrowth times the keys that the fleet had when it was made. It is then worn out.
	censusGrowth = 4
	// A lot has room for spareHolders beyond those that chance puts in it.
	spareHolders = 6
	// A census is worth having only if the fleet has leastGain times as many branches as a lot has holders. With leastBranches it mostly has.
	leastGain, leastBranches = 6, 100
	// One branch may declare one part in branchPart of the room, so that a rogue cannot fill the lots.
	branchPart = 16
	// A census's first page is a sample of so many lots from each branch. A later one may take pageSeconds of its link, at about lotBytes each.
	sampleLots, pageSeconds, lotBytes = 1024, 2, 1.5
)

// A Census is a proof.Census with what is known of its worth. The zero Census is yet to be made. Only one Enrolment may use it at a time.
type Census struct {
	table *proof.Census
	terms proof.Terms
	// It has permitted and refused so many lots, and has room for so many.
	permitted, refused, room float64
	// declared counts each branch's, by its number.
	declared map[int]float64
	unfit    bool
	// lacked is how many more branches would have made it fit.
	lacked int
}

// Bytes is the memory that it takes.
func (c *Census) Bytes() int { return 1 << c.terms.Bits }

// Useless reports whether the fleet has too few branches or too many keys for a census, or shares most of its keys.
func (c *Census) Useless() bool { return c.unfit || c.refused > c.permitted }

// WouldFitWith reports whether it is Useless only for want of so many more branches, or fewer.
func (c *Census) WouldFitWith(branches int) bool { return c.lacked > 0 && c.lacked <= branches }

// Worn reports whether a new census would serve better. Lots stay counted when their keys are gone, and when a branch restarts.
func (c *Census) Worn() bool { return c.permitted+c.refused > c.room }

// size makes the census for a fleet with so many keys, within some memory.
func (c *Census) size(keys float64, branches, memory int) {
	width := min(bits.Len64(uint64(keys)+uint64(sampleLots*branches)), bits.Len(uint(memory/2)), proof.MaxLotBits)
	lots := math.Ldexp(1, width)
	mean := censusGrowth * keys / lots
	holders := math.Ceil(mean + 3*math.Sqrt(mean) + spareHolders)
	c.unfit = holders > math.MaxUint8 || leastGain*holders > float64(branches)
	if c.unfit && holders <= math.MaxUint8 {
		c.lacked = int(leastGain*holders) - branches
	}
	if !c.unfit {
		c.terms, c.room = proof.Terms{Bits: width, Holders: uint8(holders)}, min(censusGrowth*keys, 0.9*report.MaxLots*float64(branches))
		c.table, c.declared = proof.NewCensus(c.terms), map[int]float64{}
	}
}

// A Standing is one branch's part in a census. The zero Standing has none.
type Standing struct {
	permit *proof.Permit
	// epoch is that of the process which has the permit's lots.
	epoch uint64
	// Covered is the share of its items that were in those, and Fresh the share that its last page had.
	Covered, Fresh float64
	// Behind means that it had more to declare.
	Behind bool
}

// permit returns the member's, or nil if its present process has none.
func (m *member) permit() *proof.Permit {
	if m.Standing.epoch != m.Epoch {
		return nil
	}
	return m.Standing.permit
}

// An Enrolment takes one page of lots from each branch, and tells it which are permitted. The first one also makes the census.
type Enrolment struct {
	rounds
	census *Census
	memory int
	random *rand.Rand
	// declared has each branch's reply in the present round, and offered what its standing will be once it has the answer.
	declared []*report.Declaration
	offered  []Standing
}

// NewEnrolment returns a job for a census that may take so much memory. Permits are numbered by the seed.
func NewEnrolment(fleet Fleet, branches []Branch, census *Census, memory int, seed uint64) *Enrolment {
	n := len(branches)
	return &Enrolment{newRounds(fleet, branches), census, memory, rand.New(rand.NewPCG(seed, 0)), make([]*report.Declaration, n), make([]Standing, n)}
}

// Next implements Job.
func (e *Enrolment) Next() *Round { return e.follow(e.askForSizes, e.askForLots, e.permitLots) }

func (e *Enrolment) askForSizes() *Round {
	if e.census.table != nil {
		return nil
	}
	return e.askAll("sizes", func(int, *member) *Read { return newRead(&wire.Ask{Leaders: 1}, 0, histogramBytes) })
}

func (e *Enrolment) askForLots() *Round {
	if e.census.table == nil {
		var keys []float64
		for _, m := range e.members {
			if l := m.leaders(); l != nil && !l.Spilled {
				keys = append(keys, l.Items())
			}
		}
		e.census.size(report.CappedSum(keys), len(keys), e.memory)
		if e.census.unfit {
			return nil
		}
	}
	return e.askAll("lots", func(_ int, m *member) *Read {
		if e.census.declared[m.Number] > e.census.room/branchPart {
			m.Standing.Behind = false
			return nil
		}
		if m.permit() == nil {
			m.Standing = Standing{permit: e.census.table.NewPermit(m.Name, e.random.Uint64()|1), epoch: m.Epoch, Behind: true}
		}
		read := e.readUnder(m.permit(), &wire.CensusAsk{Most: e.pageOf(m)})
		if m.Standing.Behind {
			read.Up += lotBytes * float64(read.Ask.Census.Most)
		}
		return read
	})
}

// pageOf returns how many lots a member may declare.
func (e *Enrolment) pageOf(m *member) uint32 {
	if e.census.permitted == 0 {
		return sampleLots
	}
	return uint32(max(sampleLots, min(min(pageSeconds*m.Link.Up, e.replyRoom()/2)/lotBytes, report.MaxDeclared)))
}

func (e *Enrolment) readUnder(p *proof.Permit, ask *wire.CensusAsk) *Read {
	ask.Permit, ask.Bits = p.Number(), uint32(e.census.terms.Bits)
	return newRead(&wire.Ask{Census: ask}, float64(len(ask.Refused)), 0)
}

func (e *Enrolment) permitLots() *Round {
	return e.askAll("permits", func(b int, m *member) *Read {
		d := e.declared[b]
		if d == nil {
			return nil
		}
		e.declared[b] = nil
		held := m.permit().Find(d.Digest)
		if held == nil && d.Digest == 0 {
			held = m.permit().Emptied()
		}
		lots, err := d.Lots()
		// A branch that has other lots than it was permitted begins again under a new number.
		if held == nil || err != nil {
			m.Standing = Standing{Behind: true}
			return nil
		}
		items := max(d.Items, 1)
		m.Standing = Standing{held, m.Epoch, d.Permitted / items, float64(len(lots)) / items, len(lots) == d.Most()}
		if len(lots) == 0 {
			return nil
		}
		next, refused := e.census.table.Extend(held, lots)
		permitted := float64(len(lots) - len(refused))
		e.census.permitted, e.census.refused = e.census.permitted+permitted, e.census.refused+float64(len(refused))
		e.census.declared[m.Number] += float64(len(lots))
		e.offered[b] = m.Standing
		e.offered[b].permit, e.offered[b].Covered = next, min(1, m.Standing.Covered+permitted/items)
		return e.readUnder(next, &wire.CensusAsk{Refused: wire.PackSet(refused), Digest: next.Digest()})
	})
}

// Accept implements Job.
func (e *Enrolment) Accept(b int, reply *report.Reply) error {
	e.declared[b] = reply.Declaration
	if offered := e.offered[b]; offered.permit != nil && offered.permit.Digest() == reply.Declaration.Digest {
		e.members[b].Standing = offered
	}
	return e.rounds.Accept(b, reply)
}

// Standing returns branch b's, once Next has returned nil.
func (e *Enrolment) Standing(b int) Standing { return e.members[b].Standing }

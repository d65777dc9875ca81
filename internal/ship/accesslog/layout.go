package accesslog

import (
	"cmp"
	"errors"
	"time"
)

// No role is guessed. Where a line leaves one open, its reader notes a doubt, and Settle decides
// what that means. One odd line may be a visitor's doing, and must not stop a shipper. If doubts
// are the rule, they are the format's doing, and the lines wait until the operator declares it.

// ErrUnclear is in each error of Settle.
var ErrUnclear = errors.New("the log's layout is unclear")

// A form is the way in which a line was read.
type form int

const (
	otherForm form = iota // a spool, a pattern or a line that was not read
	combinedForm
	declaredForm
	squidForm
	jsonForm
	logfmtForm
	ltsvForm
	haproxyForm
	envoyForm
	trafficServerForm
)

// A strength says what a doubt does to its line, if the lines around it show that it is an exception.
type strength int

const (
	none strength = iota
	// usual is for a field that has a usual role, which a visitor may have filled with something
	// else. The line is read as usual.
	usual
	// marked leaves the counters that depend on the role partly counted.
	marked
)

// A doubt says that a line does not show which field has a role.
type doubt struct {
	role     role
	strength strength
	// fields are those that may have it, if they have names.
	fields [2]*meaning
	// detail, with noRole, is 1 more than the detail that is in doubt.
	detail detail
}

// A layoutReading is what a line has shown of its layout.
type layoutReading struct {
	form   form
	format *nginxFormat // for declaredForm
	doubt  doubt        // the strongest
	// shape and outline are hashes. Lines of one format have one outline, and mostly one shape.
	shape, outline uint32
	// abstains means that two fields could have had a role, and happen to agree. Such a line counts,
	// but does not show that the layout is clear.
	abstains bool
	// quotedCache is the place of a quoted cache status that was not taken, or 0.
	quotedCache int8
	// shown has the places that the line shows to be headers', and doubted those that it has a doubt
	// about. isOwnDoubt means that it has some other doubt, which no header explains.
	shown, doubted headerSet
	isOwnDoubt     bool
	// roles has a bit for each role that is in doubt.
	roles uint32
	// lacks has the fields that Rules.Fields names, and the line does not have.
	lacks namedSet
}

// hashText adds text to a hash, as FNV does.
func hashText(sum uint32, text string) uint32 {
	for i := range len(text) {
		sum = (sum ^ uint32(text[i])) * 16777619
	}
	return sum + 1
}

func (p *Parser) doubtField(r role, s strength) { p.doubtName(r, s, nil, nil) }

// doubtName notes a doubt, and takes from the entry what depends on it.
func (p *Parser) doubtName(r role, s strength, field, rival *meaning) {
	p.line.isOwnDoubt, p.line.roles = true, p.line.roles|1<<r
	if s > p.line.doubt.strength {
		p.line.doubt = doubt{role: r, strength: s, fields: [2]*meaning{field, rival}}
	}
	switch e := &p.entry; {
	case s == usual:
	case r == cacheRole:
		e.outcome, e.whyNoOutcome = unknown, errWhichCache
	case r == sizeRole:
		e.size, e.whyNoSize = optional{}, errWhichSize
	case r == hostRole:
		e.host, e.whyOtherKey = "", errWhichHost
	case r == endRole:
		e.whyOtherKey = errWhichTime
	default:
		e.whyOtherKey = errWhichURL
	}
}

const (
	// Each clear line of the usual shape earns a credit, up to mostCredit. From leastCredit on, a
	// doubted line of that shape spends one and passes.
	leastCredit, mostCredit = 5, 25
	// mostStrays is how many doubted lines of an outline pass as damaged, if clear lines follow.
	mostStrays = 2
	// Lines in which no request was found are under noOutline. Up to mostMessages in a row may be
	// some program's messages, and are a gap if as many clear lines follow.
	noOutline, mostMessages = 1<<32 - 1, 20
	// mostOutlines bounds the doubts of a parser whose caller never settles them.
	mostOutlines = 64
)

// A backlog has the doubted lines of one outline that clear ones have not outnumbered.
type backlog struct {
	lines int
	// unusual counts those that lack the usual shape, or cannot be read as usual.
	unusual int
	// order and last number the first and the last of them, among all the lines that vote.
	order, last int
	// shape is that of the first, and usualShape that of the clear lines before it. Only clear lines
	// of those shapes count against them. Any others are of a later layout.
	shape, usualShape uint32
	// contested means that such lines have come.
	contested bool
	// doubted has the headers that they are doubted for, unless one hasOwnDoubt. followsClear means
	// that the log had settled before them. One line that shows those headers then clears them all.
	doubted                   headerSet
	hasOwnDoubt, followsClear bool
	sample                    string
}

// unsettled is what the records since the last call of Settle have shown.
type unsettled struct {
	begun bool
	// layout and latest are what Parser.Layout and the time of Varnish's last line were before them.
	layout uint64
	latest time.Time

	backlogs         map[uint32]*backlog
	votes, lastClear int
	// settledAt is for SettledAt.
	settledAt int
	// If the usual shape has changed, newOutline is that of the lines which have it now.
	hasNewShape bool
	newOutline  uint32
	// lacks has the fields that Rules.Fields names, and some of the lines do not have.
	lacks namedSet
}

// vote counts a line for or against its layout.
func (p *Parser) vote(text string, r *Record) {
	line := &p.line
	switch {
	case r.Kind == NoTraffic || p.entry.measured:
	case line.doubt.strength == none:
		if r.Kind == Traffic {
			p.lastClear = text
			p.voteFor()
			if !line.abstains && p.unsettled.first() == nil && p.unseenNamed() == 0 {
				p.unsettled.settledAt = r.End
			}
		}
	case r.Kind == Unreadable && line.doubt.role == urlRole:
		p.voteAgainst(noOutline, text)
	case p.hasUsualShape() && p.trait(credits) >= leastCredit:
		p.setTrait(credits, p.trait(credits)-1)
		if line.doubt.strength == usual {
			p.setTrait(owesCredit, 1)
		}
	default:
		p.voteAgainst(line.outline, text)
	}
}

func (p *Parser) voteFor() {
	u, line, credit := &p.unsettled, &p.line, min(p.trait(credits), mostCredit)
	if line.abstains {
		return
	}
	u.votes++
	u.lastClear = u.votes
	switch b := u.backlogs[line.outline]; {
	case b == nil || b.lines == 0:
	case !b.hasOwnDoubt && b.followsClear && b.doubted&^line.shown == 0:
		b.lines, credit = 0, mostCredit
	case !b.hasOwnDoubt || line.shape == b.shape || line.shape == b.usualShape:
		b.lines, b.contested = b.lines-1, true
	}
	if b := u.backlogs[noOutline]; b != nil && (b.lines <= mostMessages || line.shape == b.usualShape) {
		b.lines = max(0, b.lines-1)
	}
	if credit == mostCredit || !p.hasUsualShape() {
		p.setTrait(owesCredit, 0)
	}
	switch {
	case p.hasUsualShape():
		p.setTrait(credits, min(credit+1, mostCredit))
		if credit+1 >= leastCredit {
			p.setTrait(hasSettled, 1)
		}
	case credit > 1:
		p.setTrait(credits, credit-1)
	default:
		p.Layout = uint64(uint32(p.Layout)) | uint64(line.shape)<<usualShape
		p.setTrait(credits, 1)
		u.hasNewShape, u.newOutline = true, line.outline
	}
}

func (p *Parser) voteAgainst(outline uint32, text string) {
	u, line := &p.unsettled, &p.line
	u.votes++
	if len(u.backlogs) >= mostOutlines && u.backlogs[outline] == nil {
		outline = noOutline
	}
	b := u.backlogs[outline]
	if b == nil || b.lines == 0 {
		b = &backlog{order: u.votes, sample: text, contested: b != nil, shape: line.shape, usualShape: uint32(p.Layout >> usualShape)}
		b.followsClear = p.trait(hasSettled) != 0
		if u.backlogs == nil {
			u.backlogs = map[uint32]*backlog{}
		}
		u.backlogs[outline] = b
	}
	b.lines, b.last, b.sample = b.lines+1, u.votes, cmp.Or(b.sample, text)
	if line.doubt.strength != usual || !p.hasUsualShape() {
		b.unusual++
	}
	b.doubted, b.hasOwnDoubt = b.doubted|line.doubted, b.hasOwnDoubt || line.isOwnDoubt || line.doubted == 0
}

func (p *Parser) hasUsualShape() bool { return uint32(p.Layout>>usualShape) == p.line.shape }

// Settle judges the records since its last call. If it returns nil, they stand. Otherwise the
// layout of some is unclear, and the error says which flag declares it. The caller must then drop
// all those records, and may read their lines again later, with any that have come since.
func (p *Parser) Settle() error {
	u, unseen := p.unsettled, p.unseenNamed()
	p.unsettled = unsettled{}
	var err error
	if unseen != 0 {
		err = p.adviceForUnseen(unseen)
	} else if first := u.first(); first != nil {
		err = p.reread(first.sample).advice()
	} else {
		return nil
	}
	p.Layout, p.varnish.latest = u.layout, u.latest
	return err
}

// first returns the oldest backlog that lines must wait for, or nil.
func (u *unsettled) first() (first *backlog) {
	for _, b := range u.backlogs {
		if u.waitsFor(b) && (first == nil || b.order < first.order) {
			first = b
		}
	}
	return first
}

func (u *unsettled) waitsFor(b *backlog) bool {
	isStray := b.lines <= mostStrays && !b.contested && b.last < u.lastClear
	return b.lines > 0 && !isStray
}

// Judge returns a function for more lines than can be settled at once. Give it the lines that this
// parser would read next, a piece at a time. It returns the last offset in the piece at which all so
// far would stand, or 0. Call Accept in place of Settle for the lines before that.
func (p *Parser) Judge() func(piece []byte) int {
	judge := p.scout()
	return func(piece []byte) int {
		judge.unsettled.settledAt = 0
		for range judge.Records(piece) {
		}
		return judge.unsettled.settledAt
	}
}

// Accept lets the records since the last Settle stand.
func (p *Parser) Accept() { p.unsettled = unsettled{} }

// reread returns a parser that has just read a line, as this one would.
func (p *Parser) reread(text string) *Parser {
	again := p.scout()
	again.parse(text)
	return again
}

// scout returns a parser with the same rules and knowledge, whose reading changes nothing here.
func (p *Parser) scout() *Parser {
	return &Parser{Layout: p.Layout, rules: p.rules, pattern: p.pattern, formats: p.formats, roleOf: p.roleOf, absent: p.absent,
		CountsOthers: p.CountsOthers, CountsPersonal: p.CountsPersonal, named: p.named, namedSeen: p.namedSeen,
		detailFields: p.detailFields, measures: p.measures, values: make([]uint64, len(p.values))}
}

// learn reads the lines from the present one on, only for what they show of the layout.
func (p *Parser) learn(data []byte) {
	scout, shape := p.scout(), p.line.shape
	alike, bare, quoted := 0, int8(0), map[int8]int{}
	for _, line := range p.lines(data) {
		scout.setTrait(cachePlace, 0)
		if scout.parse(string(line)).Kind == Traffic && scout.line.shape == shape {
			alike++
			bare = cmp.Or(bare, scout.trait(cachePlace))
			quoted[scout.line.quotedCache]++
		}
	}
	p.Layout |= scout.Layout & (1<<cachePlace - 1 | hasReferrer.mask() | hasAgent.mask() | isSquids.mask()) &^ quotesCache.mask()
	zone := isInUTC.mask() | isInLocalTime.mask()
	p.Layout = p.Layout&^zone | scout.Layout&zone
	if p.hasUsualShape() && p.trait(cachePlace) == 0 {
		alike += int(p.trait(credits)) // earlier lines had no status there
	}
	for place, n := range quoted {
		if place != 0 && 2*n > alike {
			p.setTrait(cachePlace, place)
			p.setTrait(quotesCache, 1)
		}
	}
	if bare != 0 {
		p.setTrait(cachePlace, bare)
		p.setTrait(quotesCache, 0)
	}
}

// A trait is the offset of a bit or a byte in Parser.Layout. Shippers
// save the layout, so the numbers are fixed.
type trait int

const (
	isSpool       trait = 0  // a line of a spool has been seen
	keepsQueries  trait = 1  // Squid has logged a query
	isUnpadded    trait = 2  // a duration has lacked the blanks that Squid puts before it (trafficserver.go)
	logsPaths     trait = 3  // a request has had a bare path, so the format adds no host to it
	hasForwarded  trait = 4  // the field after the agent is a header (headers.go)
	quotesCache   trait = 5  // the field in cachePlace is quoted
	hasSideC      trait = 6  // a line has had a bare c, as for Varnish's client side
	hasLetters    trait = 7  // a line has had a bare letter that is no side
	cachePlace    trait = 8  // the place of the unlabelled cache status
	credits       trait = 16 // see mostCredit
	hasSettled    trait = 24 // there have been leastCredit credits
	isInUTC       trait = 25 // Caddy's times with no zone are in UTC
	isInLocalTime trait = 26 // or they are in local time
	hasNamed      trait = 27 // lines have had each field that Rules.Fields names
	isSquids      trait = 28 // a line has shown that Squid writes the log, and not Traffic Server
	hasReferrer   trait = 29 // the referrer's place is a header's
	hasAgent      trait = 31 // and so is the agent's
	// owesCredit means that lines have lately passed on credit with no mark.
	owesCredit trait = 30
	// usualShape has the last four bytes: the shape of most of the recent clear lines.
	usualShape = 32
)

func (t trait) mask() uint64 {
	if t == cachePlace || t == credits {
		return 0xff << t
	}
	return 1 << t
}

func (p *Parser) trait(t trait) int8 { return int8(p.Layout & t.mask() >> t) }

func (p *Parser) setTrait(t trait, value int8) {
	p.Layout = p.Layout&^t.mask() | uint64(uint8(value))<<t
}

// shows reports whether the log has shown a trait. If it has not, Records looks ahead for it.
func (p *Parser) shows(t trait) bool {
	p.unsure = p.unsure || p.trait(t) == 0
	return p.trait(t) != 0
}

package accesslog

// Some lines can be read in two ways, and other lines of the same log show which is right. A bare
// dash is a cache status only in the place where other lines have HIT or MISS. Parser.Layout keeps
// such evidence as traits.

// A trait is the offset of a bit in the first byte of Parser.Layout, or of a later byte. Shippers
// save the layout, so the numbers are fixed.
type trait int

const (
	isSpool       trait = 0  // a line of a spool has been seen
	keepsQueries  trait = 1  // Squid has logged a query
	hasForwarded  trait = 2  // the field after the user agent is a header, not a cache status
	logsPaths     trait = 3  // a request has had a bare path, so the format adds no host to it
	hostCameLate  trait = 4  // hostPlace was set after the vote, so only a domain name counts there
	hostHasRival  trait = 5  // a line has had nothing in hostPlace, and a name where others had addresses
	hasSideC      trait = 6  // a line has had a bare c, as for Varnish's client side
	hasLetters    trait = 7  // a line has had a bare letter that is no side
	cachePlace    trait = 8  // the place of the last unlabelled cache status
	hostPlace     trait = 16 // the place of the unlabelled host, or 0
	hostVotes     trait = 24 // by how many lines hostPlace leads
	headerPlaces  trait = 32 // the places, modulo 8, that have looked like a header
	notStatuses   trait = 40 // which unknown numbers of JSON lines have been no status code
	noRivalPlaces trait = 48 // the places, modulo 8, that have been empty, or had a name beside the host's
	serverPlace   trait = 56 // the place that has had the same name as the labelled server, or 0
)

func (t trait) mask() uint64 {
	if t < cachePlace {
		return 1 << t
	}
	return 0xff << t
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

// voteForHost counts a line that has a domain name in some place, or in none (0). It is the
// majority vote of Boyer and Moore. A clear lead ends it for good, since a later change would let
// a run of health checks, or one client, change the keys of all others. But a log that has
// shown no host gains one from the first line that has it in a trusted place.
func (p *Parser) voteForHost(place int8, trusted bool) {
	const clearLead = 20
	switch votes := p.trait(hostVotes); {
	case trusted && p.trait(hostPlace) == 0:
		p.setTrait(hostPlace, place)
		if votes == clearLead {
			p.setTrait(hostCameLate, 1)
		} else {
			p.setTrait(hostVotes, 0)
		}
	case votes == clearLead:
	case place == p.trait(hostPlace):
		p.setTrait(hostVotes, votes+1)
	case votes > 0:
		p.setTrait(hostVotes, votes-1)
	default:
		p.setTrait(hostPlace, place)
	}
}

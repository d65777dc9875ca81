package accesslog

// Some lines can be read in two ways, and other lines of the same log show which is right. A bare
// dash is a cache status only in the place where other lines have HIT or MISS. Parser.Layout keeps
// such evidence, a byte for each trait.

// A trait is a byte of Parser.Layout. Shippers save the layout, so the numbers are fixed.
type trait int

const (
	isSpool      trait = iota // 1 once a line of a spool has been seen
	keepsQueries              // 1 once Squid has logged a query
	hasForwarded              // 1 if the field after the user agent is a header, not a cache status
	cachePlace                // the place of the last unlabelled cache status
	hostPlace                 // the place in which most recent lines have a domain name
	hostVotes                 // by how many lines hostPlace leads
	logsPaths                 // 1 once a request has had a bare path, so that the format adds no host to it
	notStatuses               // which unknown numbers of JSON lines have been something other than a status code
)

func (p *Parser) trait(t trait) int8 { return int8(p.Layout >> (8 * t)) }

func (p *Parser) setTrait(t trait, value int8) {
	p.Layout = p.Layout&^(0xff<<(8*t)) | uint64(uint8(value))<<(8*t)
}

// shows reports whether the log has shown a trait. If it has not, Records looks ahead for it.
func (p *Parser) shows(t trait) bool {
	p.unsure = p.unsure || p.trait(t) == 0
	return p.trait(t) != 0
}

// voteForHost counts a line that has a domain name in some place, or in none (0). It is the
// majority vote of Boyer and Moore, with a cap so that it follows a change of format.
func (p *Parser) voteForHost(place int8) {
	const mostVotes = 100
	switch votes := p.trait(hostVotes); {
	case place == p.trait(hostPlace):
		p.setTrait(hostVotes, min(votes, mostVotes-1)+1)
	case votes > 0:
		p.setTrait(hostVotes, votes-1)
	default:
		p.setTrait(hostPlace, place)
	}
}

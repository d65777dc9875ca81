package accesslog

// In a spool, the space of origins counts what the origins were asked, as their own logs would. So a slice,
// a failed attempt and a check of a password are each a request there, under the origin's own status.

import "slices"

// A fetch is one request from a cache to an origin. Its bytes and time are those of its line.
type fetch struct {
	// status is the origin's, or the cache's error if there was no reply. It is not given unless the line has a fetch.
	status optional
	// isFirst is false for the later lines of a long fetch, which add only bytes and time.
	isFirst              bool
	expired, uncacheable answer
	// hasOthers means that the request made other attempts, which no line describes.
	hasOthers bool
	// isAbandoned means that the cache hung up before the origin gave a status. The origin may still have logged a reply.
	isAbandoned bool
}

// fetchCounts reports whether the line's fetch adds to a counter in some space, even if it got no byte.
func (p *Parser) fetchCounts() bool {
	e := &p.entry
	status, _ := statusCode(e.fetch.status.text)
	millis, _ := e.fetchMillis()
	return e.fetch.status.given && (millis > 0 && slices.Contains(p.measures, fetchTime) ||
		e.explainsMiss && e.uncacheable != no && slices.Contains(p.measures, uncacheable) ||
		p.CountsOthers && e.details[originDetail].given && e.fetch.isFirst && (e.fetch.hasOthers || e.fetch.isAbandoned || isSuccess(status) || p.countsError(status)))
}

// valuesOfFetch returns what the line adds to its origin, which gave a status. It is nil unless the line has a fetch.
func (p *Parser) valuesOfFetch(status int) (values []uint64) {
	e := &p.entry
	if !e.fetch.status.given {
		return nil
	}
	var amounts [measures]uint64
	if isSuccess(status) {
		amounts[bytesServed] = e.fetched
	}
	if e.fetch.isFirst && isSuccess(status) {
		amounts[requests], amounts[misses] = 1, 1
		if e.fetch.uncacheable == yes {
			amounts[uncacheable] = 1
		} else if e.fetch.expired == yes {
			amounts[expired] = 1
		}
	} else if e.fetch.isFirst && p.countsError(status) {
		amounts[classOf(status)] = 1
	}
	values = slices.Clone(p.values)
	for i, measure := range p.measures {
		if measure >= 0 && measure != bytesMissed && measure != fetchTime {
			values[i] = amounts[measure]
		}
	}
	return values
}

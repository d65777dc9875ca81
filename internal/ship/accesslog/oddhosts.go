package accesslog

import (
	"hash/maphash"
	"strconv"
	"strings"
)

// oddHosts has what Parser.OddHosts has told of requests whose lines have yet to be read.
type oddHosts struct {
	// lengths has those of the Host headers, under the sum of each request's second, status and URL.
	lengths map[uint64][]int
	// asked says that the lines in hand were logged before the last call.
	asked bool
	// used is the sum that the present line has matched, or 0.
	used uint64
}

// mostOddHosts bounds those whose lines never come. A default ring holds far fewer requests.
const mostOddHosts = 1 << 18

var oddSeed = maphash.MakeSeed()

func sumOfRequest(second, status, url string) uint64 {
	return maphash.Comparable(oddSeed, [3]string{second, status, url})
}

// partOddHost parts a joined URL of Varnish's, if its Host header is known to end in an odd place.
func (p *Parser) partOddHost() (parted bool, _ error) {
	if e := &p.entry; e.queued && strings.HasPrefix(e.url, "http://") {
		if host, ok := p.oddHost(); ok {
			return true, p.splitAtHost(host, true)
		}
	}
	return false, nil
}

// oddHost returns the Host header at the start of p.entry's URL, if it is known to end in an odd place.
func (p *Parser) oddHost() (host string, ok bool) {
	o, e := &p.oddHosts, &p.entry
	if p.OddHosts != nil && !o.asked {
		o.asked = true
		o.add(p.OddHosts())
	}
	if len(o.lengths) == 0 {
		return "", false
	}
	sum := sumOfRequest(strconv.FormatInt(e.ended.Unix(), 10), e.status.text, e.url)
	lengths, joined := o.lengths[sum], strings.TrimPrefix(e.url, "http://")
	if len(lengths) == 0 || lengths[0] > len(joined) {
		return "", false
	}
	o.used = sum
	return joined[:lengths[0]], true
}

func (o *oddHosts) add(lines []byte) {
	if o.lengths == nil || len(o.lengths) > mostOddHosts {
		o.lengths = map[uint64][]int{}
	}
	var splitter Parser
	for line := range strings.SplitSeq(string(lines), "\n") {
		var second, status, request, host string
		if splitter.scan(line, &second, &status, &request, &host) {
			_, url := splitRequest(request)
			sum := sumOfRequest(second, status, url)
			o.lengths[sum] = append(o.lengths[sum], len(host))
		}
	}
}

// endLine forgets the request that a line has matched, since an honest twin's line may follow.
func (o *oddHosts) endLine() {
	if lengths := o.lengths[o.used]; len(lengths) > 1 {
		o.lengths[o.used] = lengths[1:]
	} else {
		delete(o.lengths, o.used)
	}
	o.used = 0
}

package accesslog

import (
	"bytes"
	"errors"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A Kind says what became of a line.
type Kind int

const (
	// Traffic adds to a key's counters. It need not add a request: a background fetch does not.
	Traffic Kind = iota + 1
	// NoTraffic was understood and adds nothing, as a server's own message or a refused request.
	NoTraffic
	// Unreadable may have been traffic, and cannot be counted.
	Unreadable
)

// A Record is what one line says. Its slices are valid until the next record.
type Record struct {
	Kind Kind
	// Key and Values are set for Traffic. Values has an increment for each of the rules' counters.
	Key    string
	Values []uint64
	// Others is set with them, and has the line's keys in the other spaces that the parser counts.
	Others *Others
	// Unknown lists the counters that a line of Traffic leaves partly counted. Silent lists those of
	// them for which it does not give a lower bound either.
	Unknown, Silent []string
	// Ended is when the request ended. It is zero if the line does not say.
	Ended time.Time
	// OrEnded, if not zero, is an earlier moment that the line's time can mean just as well.
	OrEnded time.Time
	// Status is the HTTP status of the reply to the client, or 0.
	Status int
	// BytesServed means that the line does not say what the cache fetched, so that bytes_missed
	// and bytes_saved are the bytes served under a miss and under a hit.
	BytesServed bool
	// Cause says why the line is Unreadable, or why some counters are Unknown, and what to change.
	// It is one of a small, fixed set.
	Cause error
	// Line is the text of the record, and End the offset in the data after it.
	Line []byte
	End  int
}

// A Parser reads the lines of one log, in order. It is not safe for concurrent use.
type Parser struct {
	// Layout is what the lines so far have shown of the log's format. Whoever resumes a log with a
	// new parser should carry it over. Without it, a few more lines are reported as unclear.
	Layout uint64
	// Excerpts says that one call's lines need not follow the last call's, so no time is taken from those.
	Excerpts bool
	// Upgraded, if not zero, is when a release that has the module for nginx first read this spool.
	Upgraded time.Time
	// ByVarnish says that a varnishncsa has been seen to write the log.
	ByVarnish bool
	// CountsOthers has each record give its keys in the other key spaces, and CountsPersonal in the personal ones too.
	CountsOthers, CountsPersonal bool
	// Redacted says that the lines have been through Redact.
	Redacted bool
	// NginxFormats, if not nil, returns each log_format in which nginx is known to write the log.
	NginxFormats func() []string
	// OddHosts, if not nil, tells of Varnish's requests since its last call whose Host header does not
	// end at their URL's first slash. Each has a line: its Unix time, its status, "request" and "host".
	OddHosts func() []byte

	rules    Rules
	pattern  *regexp.Regexp
	measures []int // for each counter, its index in Measures, or -1

	// unsure means that the reading of the last line may change with what later lines show.
	unsure   bool
	varnish  varnishMemory
	oddHosts oddHosts

	// formats has those of Rules.LogFormats, and then those of formatsInSight that give a URL.
	formats        []*nginxFormat
	formatsInSight []string
	// roleOf and absent are from Rules.Fields: the role of each name, and the roles that no field has.
	roleOf   map[string]role
	absent   [roles]bool
	meanings map[string]*meaning
	// detailFields has the names that Rules.Fields gives to details.
	detailFields [details]optional
	// named has all the fields that it names. namedSeen are those that some line has had, and namedInLine those of the last.
	named                  []namedField
	namedSeen, namedInLine namedSet

	unsettled unsettled
	// lastClear is the last line that counted with no doubt.
	lastClear string

	// The rest is reused from line to line.
	entry      entry
	timing     timing
	line       layoutReading
	combined   combinedLine
	labelled   labelledLine
	fitting    fitting
	fields     []field
	json       jsonReader
	values     []uint64
	unknown    []string
	silent     []string
	lastOthers Others

	lastTime knownTime
}

// Records returns the record of each line that is not blank. The last line needs no newline.
// Whoever counts the records must first call Settle.
func (p *Parser) Records(data []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		if p.Excerpts {
			p.varnish.latest = time.Time{}
		}
		p.oddHosts.asked = false
		if len(data) > 0 {
			p.askNginxFormats()
		}
		if u := &p.unsettled; !u.begun {
			u.begun, u.layout, u.latest = true, p.Layout, p.varnish.latest
		}
		start, lookedAt := 0, make([]uint32, 0, mostLooks)
		for end, line := range joinPieces(p.lines(data)) {
			text := string(line)
			r := p.parse(text)
			if p.unsure && !slices.Contains(lookedAt, p.line.shape) && len(lookedAt) < mostLooks {
				lookedAt = append(lookedAt, p.line.shape)
				p.learn(data[start:])
				r = p.parse(text)
			}
			if lacksItsEnd(line) {
				r, p.line = Record{Kind: Unreadable, Ended: r.Ended, Cause: errPiece}, layoutReading{}
			}
			r.Line, r.End = line, end
			if r.Kind == Traffic {
				p.noteNamed(p.namedInLine, p.line.lacks)
			}
			// What is left of a torn line shows nothing of a layout that other lines have shown.
			if isWhole := data[end-1] == '\n' && (end < 2 || data[end-2] != 0); isWhole || p.trait(credits) == 0 {
				p.vote(text, &r)
			}
			start = end
			p.oddHosts.endLine()
			if !yield(r) {
				return
			}
		}
	}
}

// mostLooks bounds how often one call of Records looks ahead, which it does once for each shape.
const mostLooks = 4

// lines returns each record with the offset after it. It parts records that share a line.
func (p *Parser) lines(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		end := 0
		for rest := range bytes.Lines(data) {
			end += len(rest)
			for len(rest) > 0 {
				// A writer that does not append leaves zeros after a truncation.
				rest = bytes.TrimPrefix(bytes.TrimLeft(rest, "\x00"), []byte(byteOrderMark))
				n := len(rest)
				if n > 0 && rest[0] == spoolMark[0] {
					n = endOfSpoolRecord(rest)
				} else if p.pattern == nil {
					n = endOfSquidRecord(rest)
				}
				line := bytes.TrimRight(rest[:n], "\r\n\x00")
				rest = rest[n:]
				if len(line) > 0 && !yield(end-len(rest), line) {
					return
				}
			}
		}
	}
}

// ErrZeros is for those who look for the zeros that Records passes over.
var ErrZeros = errors.New("the log has zeros in place of lines, as after a power cut")

const byteOrderMark = "\uFEFF"

func (p *Parser) parse(line string) Record {
	p.entry, p.line, p.unsure = entry{times: 1}, layoutReading{}, false
	p.timing, p.namedInLine = timing{}, 0
	var r Record
	err := p.read(line)
	if err == nil && len(p.named) > 0 {
		p.checkNamed()
	}
	if p.Redacted && strings.IndexByte(line, filler) >= 0 {
		p.entry.redacted = line
	}
	if err == nil {
		err = p.count(&r)
	}
	r.Ended, r.OrEnded = p.ends()
	switch err {
	case nil:
		r.Kind = Traffic
		return r
	case errNoTraffic:
		return Record{Kind: NoTraffic, Ended: r.Ended, Status: r.Status}
	}
	return Record{Kind: Unreadable, Ended: r.Ended, Cause: err}
}

// read fills p.entry from a line.
func (p *Parser) read(line string) error {
	switch {
	case strings.HasPrefix(line, spoolMark):
		return p.readSpool(line[len(spoolMark):])
	case strings.HasPrefix(spoolMark, line) && (len(line) > 1 || p.shows(isSpool)):
		return ErrTorn
	case trimBlanks(line) == "":
		return errNoTraffic
	case p.pattern != nil:
		return p.readPattern(line)
	}
	return p.detect(line)
}

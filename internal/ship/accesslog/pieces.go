package accesslog

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
)

// A container runtime splits a long line into pieces, each with a prefix of its own. Kubernetes
// tags all but the last P. Docker splits at 16 KiB, and only the last piece ends in a newline.
var (
	kubernetesPiece = regexp.MustCompile(`^` + isoStamp + ` (std(?:out|err)) ([PF])(?: |$)`)
	dockerPieceEnd  = regexp.MustCompile(`^","stream":"(std(?:out|err))"`)
)

const dockerStart, dockerPieceBytes = `{"log":"`, 16 << 10

// A piece is a line that a runtime has written.
type piece struct {
	stream string
	// from and end are the offsets of the container's text.
	from, end int
	isLast    bool
}

// mayBeFirstPiece spares nearly all lines the regular expressions.
func mayBeFirstPiece(line []byte) bool {
	if len(line) > dockerPieceBytes && bytes.HasPrefix(line, []byte(dockerStart)) {
		return true
	}
	return len(line) > len("2006-01-02") && line[4] == '-' && bytes.Contains(line[:min(len(line), longestTime)], []byte(" P "))
}

func pieceOf(line []byte) (_ piece, ok bool) {
	if at := kubernetesPiece.FindSubmatchIndex(line); at != nil {
		return piece{string(line[at[2]:at[3]]), at[1], len(line), line[at[4]] == 'F'}, true
	} else if !bytes.HasPrefix(line, []byte(dockerStart)) {
		return piece{}, false
	}
	end := max(0, closingQuote(string(line), len(dockerStart)-1))
	m := dockerPieceEnd.FindSubmatch(line[end:])
	if m == nil {
		return piece{}, false
	}
	text := line[len(dockerStart):end]
	return piece{string(m[1]), len(dockerStart), end, len(text) < dockerPieceBytes || bytes.HasSuffix(text, []byte(`\n`))}, true
}

// joinPieces returns each split line whole, in the place of its last piece. If that is lacking, the
// first piece comes at the end, and parse finds it unreadable.
func joinPieces(lines iter.Seq2[int, []byte]) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		type begun struct{ first, text []byte }
		var open map[string]begun // by stream
		end := 0
		for after, line := range lines {
			end = after
			if len(open) > 0 || mayBeFirstPiece(line) {
				if p, ok := pieceOf(line); ok {
					b, continues := open[p.stream]
					if !p.isLast {
						if !continues {
							b.first = line
						}
						if open == nil {
							open = map[string]begun{}
						}
						open[p.stream] = begun{b.first, append(b.text, line[p.from:p.end]...)}
						continue
					} else if continues {
						line = slices.Concat(line[:p.from], b.text, line[p.from:])
						delete(open, p.stream)
					}
				}
			}
			if !yield(end, line) {
				return
			}
		}
		for _, b := range open {
			if !yield(end, b.first) {
				return
			}
		}
	}
}

// WithoutOpenPieces returns whole lines without any at their end that are pieces of a split line
// whose last piece has yet to come.
func WithoutOpenPieces(lines []byte) []byte {
	for len(lines) > 0 {
		start := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
		if !lacksItsEnd(bytes.TrimRight(lines[start:], "\r\n")) {
			break
		}
		lines = lines[:start]
	}
	return lines
}

// lacksItsEnd reports whether a line is a piece that is not the last.
func lacksItsEnd(line []byte) bool {
	if !mayBeFirstPiece(line) {
		return false
	}
	p, ok := pieceOf(line)
	return ok && !p.isLast
}

package oldlogs

// A log is not quite in order: some formats date a download by its start, and a wrong clock can give any time. A branch
// can place lines only in order. So a line that stands in its file behind the edge of a later window is found
// beforehand, and counted when the import reaches its time. The others stay where they are.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/window"
)

// mostLateLines are held in memory, at about 300 bytes each.
const mostLateLines = 500_000

var errTooLate = errors.New("a line is from an earlier day than those that the branch had already counted")

// A lateLine is one that is counted ahead of its place in a file.
type lateLine struct {
	line
	file *file
}

// isLate reports whether a window can start between a line and an earlier line of its file, or whether the line is from
// before the time firstDay. As in a shipper's batch, a line that is under a minute out of order counts with its neighbours.
func (im *importer) isLate(l *line, firstDay int64) bool {
	return l.cause == nil && (l.at <= firstDay-window.Grace || l.at <= l.behind-window.Grace && im.grid.Floor(time.Unix(l.behind, 0)) > l.at)
}

// findLateLines returns those of a run's files, oldest first.
func (im *importer) findLateLines(ctx context.Context, files []*file, firstDay int64) (late []lateLine, _ error) {
	for _, f := range files {
		if f.lag < window.Grace && f.from == 0 {
			continue
		}
		var tooMany, unread error
		f.parse(ctx, im.Rules, func(p parsed) {
			if f.damage == nil { // the lines before any damage that the survey has found are still imported
				unread = p.err
			}
			for _, l := range p.lines {
				if !im.isLate(&l, firstDay) {
					continue
				} else if len(late) < mostLateLines {
					late = append(late, lateLine{l, f})
				} else if tooMany == nil {
					tooMany = fmt.Errorf("%s has over %d lines that come after much newer ones, such as one of %s after one of %s: sort it by time",
						f.path, mostLateLines, formatTime(l.at), formatTime(l.behind))
				}
			}
		})
		if err := cmp.Or(tooMany, unread, ctx.Err()); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(late, func(a, b lateLine) int { return cmp.Compare(a.at, b.at) })
	return late, nil
}

// inOrder returns what adds each line of a run's files, after the late lines that are no newer.
// The branch had counts up to the time countedUntil before the run.
func (im *importer) inOrder(ctx context.Context, files []*file, countedUntil int64) (func(*file, *line) error, error) {
	// A line from before this midnight would spoil the day and month that it landed in. As a gap it spoils only its own.
	// One from later that day counts, since only the windows of some hours suffer, and those are not kept for long.
	firstDay := im.grid.DayStart(countedUntil)
	late, err := im.findLateLines(ctx, files, firstDay)
	return func(f *file, l *line) error {
		for ; len(late) > 0 && late[0].at <= l.at; late = late[1:] {
			first := late[0].line
			if first.at < firstDay {
				first = line{cause: errTooLate, unreadable: 1, since: first.at, until: first.at}
			}
			if err := im.add(ctx, late[0].file, &first, countOnly); err != nil {
				return err
			}
		}
		if im.isLate(l, firstDay) {
			return im.add(ctx, f, l, passOnly)
		}
		return im.add(ctx, f, l, countAndPass)
	}, err
}

// A turn says what is done with a line. A late one is counted at its time, and passed at its place in its file.
type turn int

const (
	countAndPass turn = iota
	countOnly
	passOnly
)

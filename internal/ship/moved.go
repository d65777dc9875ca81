package ship

import (
	"cmp"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

// startAfterMove returns the place from which a spool goes on from the moved log that has just been finished.
// A move makes the spool before it changes anything else, so nothing is in doubt from before that.
func (r *reader) startAfterMove(moved string) spool.Position {
	made, err := statPath(r.Log)
	if renamed, absent := statPath(moved); unlessAbsent(err) == nil && absent == nil && (err != nil || made.Born > renamed.changed) {
		return spool.Lost(timeOf(r.at.LastLine))
	}
	born := made.Born / int64(time.Second)
	return spool.Position{CaughtUp: min(born, cmp.Or(r.at.LastLine, born))}
}

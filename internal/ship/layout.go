package ship

import "time"

// Lines whose layout is unclear wait for a flag. That may take days, in which the log is rotated.
// So the reader goes on following the log, and notes where the lines are (held.go). They are counted
// once the layout is declared, or once later lines have shown that a visitor had only sent an odd header.
// Lines that come over HTTP wait at their sender instead (received.go).

const (
	// judgedBytes is how much of the held lines is read at once.
	judgedBytes = 3 * chunkBytes
	// Held lines of over cheapBytes are judged again only every judgeEvery.
	cheapBytes, judgeEvery = 256 << 10, 10 * time.Second
)

// layoutWait is the reader's state for this file.
type layoutWait struct {
	// unclear is why the first held lines could not be counted when they were last judged, or nil.
	unclear error
	judged  time.Time
	// judge reads the held lines beyond the first judgedBytes, and has come to judgedTo. It has found
	// that those before clearTo stand.
	judge             func([]byte) int
	judgedTo, clearTo int64
	// described is the layout that was last logged.
	described   string
	describedAt time.Time
}

// settleLayout reports whether the lines of a chunk, which have just been parsed, may count.
func (r *reader) settleLayout(c chunk) bool {
	if r.readsSpool() || len(c.lines) == 0 {
		return true // a spool's lines name their own format
	}
	if c.held > 0 && r.at.Held.From < r.clearTo {
		r.parser.Accept()
	}
	wasUnclear := r.unclear != nil
	r.unclear, r.judged = r.parser.Settle(), time.Now()
	if r.unclear != nil {
		return false
	}
	if c.held > 0 {
		if wasUnclear { // their files may have changed during the wait
			if isWhole, err := r.checkHeld(); err != nil || !isWhole {
				return false
			}
		}
		r.at.Held.From, r.judge = r.at.Held.From+c.held, nil
		if r.at.Held.isEmpty() {
			r.at.Held, r.clearTo = heldLines{}, 0
			r.closeHeld()
		}
	}
	// Two servers may write to one log in turn.
	if time.Since(r.describedAt) >= warnEvery {
		if text := r.parser.Describe(); text != "" && text != r.described {
			r.described, r.describedAt = text, time.Now()
			r.Logger.Info("reading the log", "layout", text)
		}
	}
	return true
}

// stepWithHeld counts the first held lines if it can. While it cannot, it adds the log's new ones.
func (r *reader) stepWithHeld() (c chunk, err error) {
	held := &r.at.Held
	if r.unclear != nil {
		// If no line of this log has been clear, a first try with Once fails quickly.
		if givesUp := r.Once && r.at.Layout == 0 && held.To-held.From >= judgedBytes; !givesUp && len(held.spans()) < mostSpans {
			c, err = r.readOn()
		}
		r.noteFolders()
		if err != nil || c.more || r.waiting != nil || !r.Once && held.To-held.From > cheapBytes && time.Since(r.judged) < judgeEvery {
			return c, err
		}
		if r.hasDeletedHeld() {
			if isWhole, err := r.checkHeld(); err != nil || !isWhole {
				return chunk{more: true}, err
			}
		}
	}
	if r.unclear != nil && held.To-held.From > judgedBytes {
		c.more, err = r.judgeOn()
		if err != nil || c.more {
			return c, err
		}
	}
	end := held.To
	if held.From < r.clearTo {
		end = r.clearTo
	}
	lines, taken, err := r.readHeld(held.From, end)
	if err != nil || taken == 0 {
		return chunk{more: true}, err
	}
	r.parser.ByVarnish = r.parser.ByVarnish || r.follower != nil && r.follower.isVarnishs()
	wasJudged := r.unclear != nil
	r.cut(chunk{lines: lines, held: taken, more: true})
	c.more = r.unclear == nil || !wasJudged // after a restart, the log has yet to be read
	return c, nil
}

// judgeOn looks for the end of a visitor's run that is longer than judgedBytes. It reads each line once,
// and only one piece at a call, so that the log is followed meanwhile. It reports whether more are left.
func (r *reader) judgeOn() (more bool, _ error) {
	held := r.at.Held
	if r.judge == nil {
		r.judge, r.judgedTo = r.parser.Judge(), held.From
	}
	lines, taken, err := r.readHeld(r.judgedTo, held.To)
	if err != nil || taken == 0 {
		return r.at.Held != held, err
	}
	// The first piece is judged whole, so that lines which only look clear wait with the rest.
	if end := r.judge(lines); end > 0 && r.judgedTo > held.From {
		r.clearTo = r.judgedTo + min(int64(end), taken)
	}
	r.judgedTo += taken
	return r.judgedTo < held.To, nil
}

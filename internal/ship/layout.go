package ship

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// Lines whose layout is unclear wait for a flag. That may take days, in which the log is rotated
// and its old files are deleted. So the reader goes on following the log, and copies the lines to a
// file in the outbox. They are counted from there once the layout is declared, or once later lines
// have shown that a visitor had only sent an odd header.

const (
	heldFile = "waiting.log"
	// judgedBytes is how much of the held lines is read at once.
	judgedBytes = 3 * chunkBytes
	// Held lines of over cheapBytes are judged again only every judgeEvery.
	cheapBytes, judgeEvery = 256 << 10, 10 * time.Second
)

// heldLines says which bytes of heldFile have yet to be counted. Sum is the CRC of all before To.
type heldLines struct {
	From int64  `json:"from"`
	To   int64  `json:"to"`
	Sum  uint32 `json:"sum"`
}

func (h heldLines) isEmpty() bool { return h.From == h.To }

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

func (r *reader) heldPath() string { return filepath.Join(r.Dir, heldFile) }

// removeSpentHeld deletes the file unless a saved state needs it. It has visitors' addresses.
func (r *reader) removeSpentHeld() {
	if r.outbox.current().Position.Held.isEmpty() {
		_ = os.Remove(r.heldPath()) // the next commit tries again
	}
}

// settleLayout reports whether the lines of a chunk, which have just been parsed, may count.
// Otherwise it has them wait.
func (r *reader) settleLayout(c chunk) bool {
	if r.readsSpool() || len(c.lines) == 0 {
		return true // a spool's lines name their own format
	}
	if c.isHeld && r.at.Held.From < r.clearTo {
		r.parser.Accept()
	}
	wasUnclear := r.unclear != nil
	r.unclear, r.judged = r.parser.Settle(), time.Now()
	if r.unclear != nil {
		if !c.isHeld {
			r.hold(c)
		}
		return false
	}
	if c.isHeld {
		if wasUnclear && !r.checkHeld() {
			return false
		}
		r.at.Held.From, r.judge = r.at.Held.From+int64(len(c.lines)), nil
		if r.at.Held.isEmpty() {
			r.at.Held, r.clearTo = heldLines{}, 0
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

// hold appends a chunk's lines to the held ones, without dropped parameters. Its gaps do not wait.
func (r *reader) hold(c chunk) {
	var text []byte
	gaps, start := c.gaps, 0
	for _, end := range c.cuts {
		text = append(text, c.lines[start:start+bytes.LastIndexByte(c.lines[start:end], '\n')+1]...)
		gaps, start = append(slices.Clip(gaps), gap{timeOf(r.at.LastLine), accesslog.ErrCut.Error()}), end
	}
	text = append(text, c.lines[start:]...)
	if !bytes.HasSuffix(text, []byte{'\n'}) {
		text = append(text, '\n') // it is the last of its file
	}
	r.parser.Redact(text)
	held := &r.at.Held
	err := writeAt(r.heldPath(), text, held.To)
	if err == nil && held.To == 0 {
		err = syncData(r.outbox.folder)
	}
	if err != nil {
		r.waiting, r.whyWaiting = &c, err
		return
	}
	held.To, held.Sum = held.To+int64(len(text)), crc32.Update(held.Sum, crc32.IEEETable, text)
	r.cut(chunk{gaps: gaps, more: c.more})
}

// stepWithHeld counts the first held lines if it can. While it cannot, it adds the log's new ones,
// as far as the outbox has room.
func (r *reader) stepWithHeld() (c chunk, err error) {
	held, room := &r.at.Held, r.outbox.limit
	if r.Once && r.at.Layout == 0 {
		room = judgedBytes // no line of this log has been clear, so a first try fails quickly
	}
	if r.unclear != nil {
		if held.To-held.From < room {
			c, err = r.readOn()
		}
		if err != nil || c.more || r.waiting != nil || !r.Once && held.To-held.From > cheapBytes && time.Since(r.judged) < judgeEvery {
			return c, err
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
	lines, err := r.readHeld(held.From, end)
	if err != nil {
		return c, err
	}
	r.parser.ByVarnish = r.parser.ByVarnish || r.follower != nil && r.follower.isVarnishs()
	wasJudged := r.unclear != nil
	r.cut(chunk{lines: lines, isHeld: true, more: true})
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
	lines, err := r.readHeld(r.judgedTo, held.To)
	if err != nil || len(lines) == 0 {
		return false, err
	}
	// The first piece is judged whole, so that lines which only look clear wait with the rest.
	if end := r.judge(lines); end > 0 && r.judgedTo > held.From {
		r.clearTo = r.judgedTo + int64(end)
	}
	r.judgedTo += int64(len(lines))
	return r.judgedTo < held.To, nil
}

// readHeld returns the whole lines among the first judgedBytes between two offsets.
func (r *reader) readHeld(from, to int64) ([]byte, error) {
	f, err := os.Open(r.heldPath())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines := make([]byte, min(to-from, judgedBytes))
	if _, err := f.ReadAt(lines, from); err != nil || len(lines) < judgedBytes {
		return lines, err
	}
	return lines[:cmp.Or(len(accesslog.WithoutOpenPieces(lines[:bytes.LastIndexByte(lines, '\n')+1])), len(lines))], nil
}

// checkHeld reports whether the held lines are whole. Otherwise it gives them up, for a gap.
func (r *reader) checkHeld() bool {
	if r.at.Held.isEmpty() || r.readsSpool() {
		return true
	}
	sum := crc32.NewIEEE()
	f, err := os.Open(r.heldPath())
	if err == nil {
		_, err = io.CopyN(sum, f, r.at.Held.To)
		f.Close()
	}
	if err == nil && sum.Sum32() == r.at.Held.Sum {
		return true
	}
	r.at.Held, r.layoutWait = heldLines{}, layoutWait{}
	r.cut(chunk{gaps: []gap{{timeOf(r.at.LastLine), "the outbox has lost lines that waited for their layout to be declared"}}})
	return false
}

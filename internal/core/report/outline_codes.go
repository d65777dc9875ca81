package report

// An outline travels as codes, one directory after another. docs/internals/wire.md has their layout.

import (
	"math/bits"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// These are the orders of the codes of a directory's number of ceilings, of its two levels, and of a ceiling's level.
const countOrder, levelOrder, excessOrder = 1, 3, 2

// gapOrder returns the order for the gaps between so many fingerprints.
func gapOrder(fingerprintBits int, count uint64) int {
	return max(0, fingerprintBits-bits.Len64(count))
}

// An outlineWriter writes each directory's two levels as their rises from the last directory that had any.
type outlineWriter struct {
	wire.CodeWriter
	bits             int
	threshold, small item.Level
}

// directory adds the next one. Small is the level of the sum of the items that have no ceiling, and the ceilings rise.
func (w *outlineWriter) directory(threshold, small item.Level, ceilings []proof.Ceiling) {
	if threshold == 0 && small == 0 && len(ceilings) == 0 {
		w.Bits(0, 1)
		return
	}
	w.Bits(1, 1)
	w.Code(uint64(len(ceilings)), countOrder)
	w.Code(foldError(int64(threshold)-int64(w.threshold)), levelOrder)
	w.Code(foldError(int64(small)-int64(w.small)), levelOrder)
	w.threshold, w.small = threshold, small
	order, previous := gapOrder(w.bits, uint64(len(ceilings))), item.Fingerprint(0)
	for _, c := range ceilings {
		w.Code(uint64(c.Fingerprint()-previous), order)
		w.Code(uint64(c.Level()-threshold-1), excessOrder)
		previous = c.Fingerprint()
	}
}

func isOnScale(level int64) bool { return level >= 0 && level < item.Levels }

// read returns the outline that an outlineWriter has written.
func (a *OutlineAsk) read(told *wire.Outline, fingerprintBits int) (*proof.Outline, error) {
	n, in := len(a.directories), wire.NewCodeReader(told.Codes)
	o := &proof.Outline{Directories: a.directories, Thresholds: make([]item.Level, n), Small: make([]item.Level, n), Ends: make([]uint16, n), Bits: fingerprintBits}
	o.Ceilings = make([]proof.Ceiling, 0, min(len(told.Codes)/3, a.Up/OutlinedBytes))
	var threshold, small int64
	for dir := range n {
		if in.Bits(1) == 1 {
			count := in.Code(countOrder)
			threshold += unfoldError(in.Code(levelOrder))
			small += unfoldError(in.Code(levelOrder))
			if count > uint64(a.depths[dir]) || !isOnScale(threshold) || !isOnScale(small) {
				return nil, errMalformed
			}
			o.Thresholds[dir], o.Small[dir] = item.Level(threshold), item.Level(small)
			if !readOutlined(&in, o, o.Thresholds[dir], count) {
				return nil, errMalformed
			}
		}
		o.Ends[dir] = uint16(len(o.Ceilings))
	}
	if in.Err() != nil || in.Unread() > 0 {
		return nil, errMalformed
	}
	return o, nil
}

// readOutlined adds one directory's ceilings to an outline.
func readOutlined(in *wire.CodeReader, o *proof.Outline, threshold item.Level, count uint64) (valid bool) {
	order, previous := gapOrder(o.Bits, count), proof.Ceiling(0)
	for range count {
		gap, excess := in.Code(order), in.Code(excessOrder)
		if gap >= 1<<o.Bits-uint64(previous.Fingerprint()) || excess >= uint64(item.Levels-1-threshold) {
			return false
		}
		c := proof.NewCeiling(previous.Fingerprint()+item.Fingerprint(gap), threshold+1+item.Level(excess))
		if c < previous {
			return false
		}
		o.Ceilings, previous = append(o.Ceilings, c), c
	}
	return true
}

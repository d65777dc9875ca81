package store

// A log of format 5 may say that a shipper had left keys out of earlier batches without saying so.

import "github.com/fernway/treetop/internal/item"

// lackKeysFromTheStart extends the record of the last batch, which lacks keys, over all before it.
func (l *manifest) lackKeysFromTheStart() {
	all := item.Span{1, l.Seq}
	l.LackedKeys = all
	for _, counter := range l.Naming.LeftOut.All() {
		c := &l.Counted[counter]
		if addedLater := c.LeftOut[0] == 1; l.Unrecorded > 0 && !addedLater {
			c.Named = c.Named.Join(item.Span{1, l.Unrecorded}) // as in counted, which will now take it for added later
		}
		c.LeftOut = all
	}
}

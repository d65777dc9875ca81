package outline

// MovedTo returns the record at a later head, which another coordinator has heard. The record may be nil.
// Its past is kept only if the head is of the same process and run, since nobody has asked the branch whether the one follows the other.
func (r *Record) MovedTo(h Head, hour int64) (*Record, error) {
	if r == nil {
		h.Serial, h.Voids = 0, 0
		return h.Restore(nil, hour)
	}
	// If the head is saved beside this record, the next process makes the same of the two.
	h.Serial, h.Voids = r.Serial, r.Voids
	if r.isJoined() && r.Head.Snapshot.Epoch == h.Source.Snapshot.Epoch {
		if next, err := h.Restore(r, hour); err != nil || next.EndRun == r.EndRun && next.Losses == r.Losses && next.Head.Generation == r.Head.Generation {
			return next, err
		}
	}
	h.Voids++
	return h.Restore(nil, hour)
}

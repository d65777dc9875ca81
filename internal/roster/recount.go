package roster

// recount prepares the seats of the shared store for a merge with those that a ledger knows. A store that has been wiped
// counts Ran from 0 again, so its new seats would look long dead beside the ledger's. They keep the ages that they have in the store.
//
// A ledger whose count is far behind the store's has usually just been down, and its seats are as old as they look.
// But then the store has renewals of much later dates. If it has none, it has gone back to before a wipe, and those seats keep their ages too.
func (r *record) recount(known *record) {
	behind := known.ran() - r.ran()
	var newest int64
	for id, s := range r.Seats {
		newest = max(newest, s.Renewed)
		if _, has := known.Seats[id]; behind > 0 && !has && !s.Left && s.Ran != 0 {
			s.Ran += behind
			r.Seats[id] = s
		}
	}
	for id, s := range known.Seats {
		if _, has := r.Seats[id]; -behind > seatLife/2 && newest-s.Renewed < int64(seatLife/2) && !has && !s.Left && s.Ran != 0 {
			s.Ran -= behind
			known.Seats[id] = s
		}
	}
}

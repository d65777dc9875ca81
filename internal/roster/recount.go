package roster

// recount prepares the seats of the shared store for a merge with those that a ledger knows. A store that has been wiped
// counts Ran from 0 again, so its new seats would look long dead beside the ledger's. They keep the ages that they have in the store.
//
// A ledger whose count is behind the store's gets no such credit. It has usually just been down, and its seats are as old as they look.
func (r *record) recount(known *record) {
	behind := known.ran() - r.ran()
	for id, s := range r.Seats {
		if _, has := known.Seats[id]; behind > 0 && !has && !s.Left && s.Ran != 0 {
			s.Ran += behind
			r.Seats[id] = s
		}
	}
}

package fleetstate

// A roster that is sent while it is in force gets no new version. But a reload that is waiting at
// another coordinator must give way to it as to any edit. So such rosters are numbered, and the
// state has the last number of the last two processes that took one. Whichever process asks, the
// highest number of the others is among those.

// NoteResent returns s with the note that a process has taken a roster that changed nothing.
func (s *State) NoteResent(process string) *State {
	next, others := *s, s.ResentBesides(process)
	next.Resent = map[string]int64{process: s.ResentBesides("") + 1}
	for by, number := range s.Resent {
		if by != process && number == others {
			next.Resent[by] = number
		}
	}
	return &next
}

// ResentBesides returns the last number that any other process has given.
func (s *State) ResentBesides(process string) (last int64) {
	for by, number := range s.Resent {
		if by != process {
			last = max(last, number)
		}
	}
	return last
}

package check

import "slices"

// The plain judge gives a coordinator markDelay to save or learn anything, and excuses all that a lost store held.
// A record that is Strict is also held to the rules here, which allow neither.

// savedMark reports whether both answers came from one coordinator on one disk. It saves an answer's marks before the answer leaves, so no kill excuses it.
func (j *judge) savedMark(earlier, later *Exchange) bool {
	return j.Strict && earlier.Received.Before(later.oldest()) && j.keptItsDisk(earlier, later)
}

// keptItsDisk reports whether both exchanges were with one coordinator, whose disk was not lost in between.
func (j *judge) keptItsDisk(earlier, later *Exchange) bool {
	c := earlier.Coordinator
	return c == later.Coordinator && c != anyCoordinator && !j.troubled(node{coordinatorPart, c}, earlier.Sent, later.Received, wipe, rollBack)
}

// mustKnowOf reports whether an answer had to go by a confirmed edit, or by a later one.
func (j *judge) mustKnowOf(e *Edit, x *Exchange) bool {
	if !j.Strict || !e.Received.Before(x.oldest()) {
		return false
	}
	// Every coordinator reads the store before a question, and the one that confirmed the edit has a copy of its own.
	return !j.storeLost(e.Sent, x.Received) || j.keptItsDisk(&Exchange{Coordinator: e.Coordinator, Sent: e.Sent}, x) || j.heardWitness(e, x)
}

// heardWitness reports whether an answer surely counts a branch that has heard of an edit: some branch had,
// none has had another disk since, and the answer counts them all. A rogue may deny what it has heard.
func (j *judge) heardWitness(e *Edit, x *Exchange) bool {
	if !e.Witnessed || j.Rogue != "" || !x.allAnswered() || len(x.branches()) < len(j.Branches) {
		return false
	}
	return !slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		return f.Part == branchPart && slices.Contains([]Kind{wipe, rollBack, restore, twin}, f.Kind) && f.overlaps(e.Sent, x.Received)
	})
}

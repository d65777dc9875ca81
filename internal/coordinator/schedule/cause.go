package schedule

// A Cause says what a read is for. The simulation accounts for a link's bytes with it.
type Cause struct {
	// Class is that of the question, as the scheduler sees it, and Purpose is the round's.
	Class, Purpose string
}

// Cause returns that of the call's i-th read. It holds only while the read's round is under way.
func (c *Call) Cause(i int) Cause {
	r := c.parts[i].round
	j, class := r.job, "first-time "
	if j.familiar {
		class = "familiar "
	}
	switch {
	case j.isUpkeep():
		class = "upkeep"
	case j.k == 0:
		class = "lookup"
	case j.selection.Windowed():
		class += "window"
	case j.isSmall():
		class += "small"
	default:
		class += "large"
	}
	return Cause{class, r.describe().Purpose}
}

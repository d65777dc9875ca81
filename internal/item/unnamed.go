package item

// Unnamed bounds, for each counter, the traffic in one window that a branch was too full to count by name. Nothing
// says which keys it was for, so any key or group may have had all of it, whatever a question's prefix and filter.
type Unnamed [MaxCounters]Level

// Unbounded takes a level's place in Unnamed where even the amount is not known.
const Unbounded Level = 255

// Most returns the bound of one counter, if it has one.
func (u Unnamed) Most(counter int) (most uint64, bounded bool) {
	return u[counter].Ceiling(), u[counter] < Levels
}

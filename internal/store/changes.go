package store

// A change is one update of one counter.
type change struct {
	slot     uint32
	from, to uint64
}

// A changeLog holds the latest changes of one counter, for tallies to catch up with.
// A position in it is a number of changes since the store was opened.
type changeLog struct {
	// pages has the changes from first, which is a multiple of pageChanges, to end.
	// None is ever overwritten, so a reader may keep them after it lets go of Store.mu.
	pages      []*[pageChanges]change
	first, end uint64
}

const pageChanges = 64

// add appends a change, and keeps about so many.
func (l *changeLog) add(c change, most int) {
	if l.end%pageChanges == 0 {
		l.dropBefore(l.end - min(l.end, uint64(most)))
		l.pages = append(l.pages, new([pageChanges]change))
	}
	l.pages[len(l.pages)-1][l.end%pageChanges] = c
	l.end++
}

// dropBefore drops the pages that end at or before a position.
func (l *changeLog) dropBefore(position uint64) {
	for l.first+pageChanges <= position {
		l.pages[0] = nil
		l.pages, l.first = l.pages[1:], l.first+pageChanges
	}
}

// between returns the changes from one position to another, a page at a time. The log must have them.
func (l *changeLog) between(from, to uint64) (pages [][]change) {
	for from < to {
		page := l.pages[(from-l.first)/pageChanges][from%pageChanges:]
		page = page[:min(uint64(len(page)), to-from)]
		pages, from = append(pages, page), from+uint64(len(page))
	}
	return pages
}

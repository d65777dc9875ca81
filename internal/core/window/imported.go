package window

import "slices"

// A batch tells of at most MaxImportedInBatch files, and a branch remembers MaxImported.
const MaxImportedInBatch, MaxImported = 256, 4096

// An ImportedFile says how much of a log file an import has counted, so that a shipper which finds
// the same file, under any name or compression, can go on from there.
type ImportedFile struct {
	// ID tells the file from others whose first request is the same. Head is the XXH3 of that line.
	ID   uint64 `json:"id,string"`
	Head uint64 `json:"head,string"`
	// Offset is where the uncounted text starts. Tail is the XXH3 of the TailBytes before it.
	Offset    int64  `json:"offset"`
	Tail      uint64 `json:"tail,string"`
	TailBytes int64  `json:"tail_bytes"`
	// Ended spans the counted lines, from the time of the first.
	Ended Period `json:"ended"`
}

func (f ImportedFile) isValid() bool { return 0 < f.TailBytes && f.TailBytes <= min(f.Offset, 1<<20) }

// WithImported returns a copy of a list, in which each of some files takes the place of any that has its ID.
func WithImported(list []ImportedFile, files ...ImportedFile) []ImportedFile {
	list = slices.DeleteFunc(slices.Clone(list), func(old ImportedFile) bool {
		return slices.ContainsFunc(files, func(f ImportedFile) bool { return f.ID == old.ID })
	})
	return append(list, files...)
}

// ImportRival is the rival of a shipper's batch whose lines an import may have counted. No shipper can have this name.
const ImportRival = "~import"

// ImportedSpan returns the shortest period that has all the lines of some files.
func ImportedSpan(files []ImportedFile) (span Period) {
	for _, f := range files {
		span = span.Join(f.Ended)
	}
	return span
}

// ImportedBytes returns how much has been counted of some files. Only a loss makes that less.
func ImportedBytes(files []ImportedFile) (n int64) {
	for _, f := range files {
		n += f.Offset
	}
	return n
}

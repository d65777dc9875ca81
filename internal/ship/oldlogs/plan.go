package oldlogs

// An import must make the same batches whenever it is run, though a live file grows. So each run saves
// at the branch, before it sends them, the bytes that it adds to the import (client.ImportPlan). A later
// run makes the batches of the saved runs from just their bytes. It adds what the files have gained as
// one more run, unless a shipper has begun, which reads that.

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
)

// unknownLength is that of a damaged file. It is read to its end, so a whole copy can take its place.
const unknownLength = math.MaxInt64

// An importRun is a client.ImportRun, with the files at hand.
type importRun struct {
	client.ImportRun
	// files has one for each of Files.
	files []*file
}

// A plan is a client.ImportPlan, with the files at hand.
type plan struct {
	name string
	runs []importRun
	// lacksFiles means that the import has further runs, whose files were not named.
	lacksFiles bool
	// added are files that are to join it.
	added []*file
}

// sumOfHead returns the XXH3 of up to so many of the text's first bytes, and how many those were.
func (f *file) sumOfHead(most int64) (sum uint64, n int64, _ error) {
	hash := xxh3.New()
	err := f.read(func(_ *os.File, text io.Reader) error {
		n, _ = io.CopyN(hash, text, most) // a damaged file has only its sound bytes
		return nil
	})
	return hash.Sum64(), n, err
}

// find returns the one of some files that a plan speaks of, or nil.
func find(planned client.PlannedFile, files []*file) (*file, error) {
	for _, f := range files {
		if f.start != planned.Start {
			continue
		}
		if sum, _, err := f.sumOfHead(planned.HeadBytes); err != nil {
			return nil, err
		} else if sum != planned.Head {
			continue
		} else if f.length < planned.To && planned.To != unknownLength {
			return nil, fmt.Errorf("%s is shorter than when it was imported: %w", f.path, errChanged)
		}
		return f, nil
	}
	return nil, nil
}

// plansOf returns the imports of some files, oldest first. Files that are in none join the last, or make a new one.
func plansOf(ctx context.Context, files []*file, saved []client.ImportPlan) (plans []*plan, _ error) {
	others := slices.Clone(files)
	for _, s := range saved {
		p, err := planFrom(s, others)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if len(p.runs) > 0 {
			plans = append(plans, p)
			for _, r := range p.runs {
				others = slices.DeleteFunc(others, func(f *file) bool { return slices.Contains(r.files, f) })
			}
		}
	}
	slices.SortFunc(plans, func(a, b *plan) int { return cmp.Compare(a.runs[0].files[0].first, b.runs[0].files[0].first) })
	if len(plans) == 0 {
		plans = append(plans, new(plan))
	}
	plans[len(plans)-1].added = others
	return plans, nil
}

// planFrom returns a saved plan as far as some files have all its runs' text. Those files take its ids.
func planFrom(saved client.ImportPlan, files []*file) (*plan, error) {
	p := &plan{name: saved.Name}
	for _, savedRun := range saved.Runs {
		r := importRun{ImportRun: savedRun}
		for _, planned := range r.Files {
			f, err := find(planned, files)
			if f == nil {
				p.lacksFiles = true
				return p, err
			}
			r.files = append(r.files, f)
		}
		for i, f := range r.files {
			binary.BigEndian.PutUint64(f.name[:], r.Files[i].ID)
		}
		p.runs = append(p.runs, r)
	}
	return p, nil
}

// files returns all those of the plan, with how far its runs have read each.
func (p *plan) files() map[*file]int64 {
	read := map[*file]int64{}
	for _, f := range p.added {
		read[f] = 0
	}
	for _, r := range p.runs {
		for i, f := range r.files {
			read[f] = r.Files[i].To
		}
	}
	return read
}

// rest returns a run with the text that the plan's runs do not have. It has no files if there is none.
func (p *plan) rest() (r importRun, _ error) {
	read := p.files()
	for f, from := range read {
		if from < f.length {
			r.files = append(r.files, f)
		}
	}
	arrange(r.files)
	for _, f := range r.files {
		head, n, err := f.sumOfHead(min(f.length, chunkBytes))
		if err != nil {
			return r, err
		}
		r.Files = append(r.Files, client.PlannedFile{ID: f.id(), Start: f.start, Head: head, HeadBytes: n, From: read[f], To: f.length, Written: f.written, Follows: f.follows})
	}
	return r, nil
}

// saved returns the plan as the branch keeps it.
func (p *plan) saved() client.ImportPlan {
	saved := client.ImportPlan{Name: p.name}
	for _, r := range p.runs {
		saved.Runs = append(saved.Runs, r.ImportRun)
	}
	return saved
}

// confine has the run's files give only its lines, and returns them in order.
func (r importRun) confine() []*file {
	for i, f := range r.files {
		f.from, f.to, f.written = r.Files[i].From, r.Files[i].To, r.Files[i].Written
	}
	files := slices.Clone(r.files)
	arrange(files)
	for i, f := range r.files {
		if r.CountedUntil != 0 { // earlier releases went by the file before of any log
			f.after = r.Files[i].Follows
		}
	}
	return files
}

func (r importRun) storedBytes() (n int64) {
	for _, f := range r.files {
		n += f.size
	}
	return n
}

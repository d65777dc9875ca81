package report

import "github.com/fernway/treetop/internal/core/wire"

// A Borrower lets a simulation run thousands of branches in the process of their
// coordinator, without holding each report twice. It answers one Request just as its
// Reporter would, and remembers and forgets the same bases. But it keeps only their
// digests, and borrows the content from the Request: reports with one digest are the same.
type Borrower struct {
	reporter *Reporter
	lent     *Report
}

// Borrowing returns the Borrower for a request. A Reporter that has had one must answer in no other way.
func (r *Reporter) Borrowing(request *Request) Borrower { return Borrower{r, request.base} }

// Answer is that of a Reporter.
func (b Borrower) Answer(t Table, ask *wire.Ask, send func(*wire.Tell) error, also ...Table) error {
	return b.reporter.answer(t, also, ask, b, send)
}

func (b Borrower) find(tag uint32, digest uint64) *Report {
	kept := b.reporter.bases.find(tag, digest)
	if kept == nil {
		return nil
	}
	// A branch knows its total better.
	r := *b.lent
	r.Total = kept.Total
	return &r
}

func (b Borrower) keep(tag uint32, r *Report) {
	hollow := newBase(r)
	hollow.Report = &Report{Total: r.Total, digest: r.digest}
	b.reporter.bases.add(tag, hollow)
}

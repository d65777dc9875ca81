package report

import "github.com/fernway/treetop/internal/core/missing"

// An Absence says why a branch's reply cannot be counted.
type Absence struct {
	Reason missing.Reason
	Detail string
	// Violation is set if it broke the protocol.
	Violation missing.Violation
	// NotKept means that it is there, but does not keep the window that was asked for.
	NotKept bool
	// Gap and Lost say what its windows lack, if it is left out of a ranking by rise.
	Gap  bool
	Lost *missing.Loss
}

func (a *Absence) Error() string { return string(a.Reason) + ": " + a.Detail }

package report

import "github.com/fernway/treetop/client"

// An Absence says why a branch's reply cannot be counted.
type Absence struct {
	Reason client.Reason
	Detail string
	// Violation is set if it broke the protocol.
	Violation client.Violation
	// NotKept means that it is there, but does not keep the window that was asked for.
	NotKept bool
	// Gap and Lost say what its windows lack, if it is left out of a ranking by rise.
	Gap  bool
	Lost *client.Loss
}

func (a *Absence) Error() string { return string(a.Reason) + ": " + a.Detail }

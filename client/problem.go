package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// A Problem is a node's refusal of a request (RFC 9457). Find it in an error with errors.As.
type Problem struct {
	Type   string `json:"type,omitempty"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Detail says what to change.
	Detail string `json:"detail,omitempty"`
	// ExpectedBatch is the number from which a producer must send again, when Status is 409.
	// It is above the batch's own number if that is too old for the branch to compare.
	ExpectedBatch uint64 `json:"expected_batch,omitempty"`
	// Epoch is the branch's, as in a Receipt, when the batch's number is why Status is 409 or 412.
	Epoch string `json:"epoch,omitempty"`
	// LastBatch is the producer's last batch at the branch, when Status is 412. If that is not
	// below the batch's own number, the branch has other contents under it.
	LastBatch uint64 `json:"last_batch,omitempty"`
	// OwedBatch is the newest batch that the branch has lost, when Status is 412.
	OwedBatch uint64 `json:"owed_batch,omitempty"`
	// Overtaken means that NamesakesHeader or EpochHeader is out of date, when that is why Status is 412.
	Overtaken bool `json:"overtaken,omitempty"`
	// FullKey is a key that the batch would take to 2^50, when that is why Status is 400.
	FullKey string `json:"full_key,omitempty"`
	// Rival is a shipper that may have counted the batch's requests, when that is why Status is 400. See SourceHeader.
	Rival string `json:"rival,omitempty"`
	// Unverified means that Status is 400 by a roster that the coordinator cannot confirm. The next one is then asked too.
	Unverified bool `json:"unverified,omitempty"`
	// RetryAfter is the reply's Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (p *Problem) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", cmp.Or(p.Detail, p.Title), p.Status)
}

// Temporary reports whether the same request may succeed later or at another server.
func (p *Problem) Temporary() bool {
	return p.Status == http.StatusRequestTimeout || p.Status == http.StatusTooManyRequests || p.Status >= 500 || p.Overtaken
}

// readProblem also copes with a body that is no problem document, such as a proxy's error page.
func readProblem(reply *http.Response, body []byte) *Problem {
	p := new(Problem)
	if json.Unmarshal(body, p) != nil {
		*p = Problem{}
	}
	p.Status = reply.StatusCode
	p.Title = cmp.Or(p.Title, http.StatusText(p.Status))
	after := reply.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 31); err == nil {
		p.RetryAfter = time.Duration(seconds) * time.Second
	} else if at, err := http.ParseTime(after); err == nil {
		p.RetryAfter = max(0, time.Until(at))
	}
	return p
}

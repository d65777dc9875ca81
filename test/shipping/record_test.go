//go:build e2e

package shipping

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"
)

// An event is one line of the record.
type event struct {
	Number int `json:"number"`
	// Kind is "write", "lose" (lines that no shipper can ever read), "accept", "ask", or a fault.
	Kind   string    `json:"kind"`
	Began  time.Time `json:"began"`
	Ended  time.Time `json:"ended"`
	Branch string    `json:"branch,omitempty"`
	// Subject is a log, a process or a question.
	Subject string `json:"subject,omitempty"`
	// A write appends one line for each of Keys, all with the time Dated.
	Keys   []int     `json:"keys,omitempty"`
	Dated  time.Time `json:"dated,omitzero"`
	Status int       `json:"status,omitempty"`
	Error  string    `json:"error,omitempty"`
	Answer *answer   `json:"answer,omitempty"`
}

type answer struct {
	Status        string              `json:"status"`
	K             int                 `json:"k"`
	Rounds        int                 `json:"rounds"`
	Items         []item              `json:"items"`
	UnlistedUpper *int                `json:"unlisted_upper,string"`
	Snapshots     map[string]snapshot `json:"snapshots"`
	Missing       []missing           `json:"missing"`
	Unverified    json.RawMessage     `json:"unverified,omitempty"`
	NotFed        []string            `json:"not_fed,omitempty"`
	Since         time.Time           `json:"since,omitzero"`
	Until         time.Time           `json:"until,omitzero"`
}

// An item has the bounds of a key's requests, and also those of its bytes.
type item struct {
	Key     string `json:"key"`
	Total   *int   `json:"total,string,omitempty"`
	Certain bool   `json:"certain"`
	bounds
	Also struct {
		Bytes bounds `json:"bytes_saved"`
	} `json:"also"`
}

type bounds struct {
	Lower int  `json:"lower,string"`
	Upper *int `json:"upper,string"`
}

type snapshot struct {
	Epoch string `json:"epoch"`
	Seq   int    `json:"seq"`
}

type missing struct {
	Branch string `json:"branch"`
	Reason string `json:"reason"`
	Gap    bool   `json:"gap,omitempty"`
	Detail string `json:"detail,omitempty"`
}

type record struct {
	mu     sync.Mutex
	events []event
}

// add records an event that has just ended.
func (r *record) add(e event) event {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.Number, e.Ended = len(r.events)+1, time.Now()
	r.events = append(r.events, e)
	return e
}

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	for _, e := range r.events {
		err = errors.Join(err, json.NewEncoder(out).Encode(e))
	}
	return errors.Join(err, out.Flush(), file.Close())
}

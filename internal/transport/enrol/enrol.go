// Package enrol gets branches their certificates, with nobody carrying a key. A branch applies to any
// coordinator: the first time with an invitation, and from then on with the certificate that it has.
//
// Every step is safe to repeat, so either end may die at any moment. A branch saves its key before
// it first applies, an invitation is used up by a key and not by a request, and a renewal stores nothing
// at the coordinator. Package pki says which signatures are trusted, and docs/reference/security.md why.
package enrol

import (
	"crypto/sha256"
	"errors"
	"regexp"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

// An Invitation lets one machine join as a branch, once.
type Invitation struct {
	Branch string
	// Secret proves the branch to the coordinator. Pin proves the coordinator to the branch, before that sends the secret.
	Secret, Pin string
}

var invitationForm = regexp.MustCompile(`^([^:]+):([A-Z2-7]{26,}):([A-Z2-7]{52})$`)

// ParseInvitation reads what String wrote.
func ParseInvitation(text string) (Invitation, error) {
	parts := invitationForm.FindStringSubmatch(text)
	if parts == nil {
		return Invitation{}, errors.New("that is not a whole invitation: copy all of the line that 'treetop invite' prints")
	}
	return Invitation{Branch: parts[1], Secret: parts[2], Pin: parts[3]}, pki.CheckName(parts[1])
}

func (in Invitation) String() string { return in.Branch + ":" + in.Secret + ":" + in.Pin }

// HashSecret is what coordinators store. A secret is 130 random bits, so it needs no salt.
func HashSecret(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

// Settings are those that every node of a fleet must share.
type Settings struct {
	Counters  []string      `json:"counters"`
	Hour      time.Duration `json:"hour_ns"`
	Retention time.Duration `json:"retention_ns"`
}

// A Request has no branch and no secret for a renewal.
type Request struct {
	Branch string `json:"branch,omitempty"`
	Secret string `json:"secret,omitempty"`
	// Fleet is as in pki.Application.
	Fleet string `json:"fleet,omitempty"`
}

// A Reply has a grant, or a refusal, or says why the branch should try again later.
type Reply struct {
	Grant    pki.Grant `json:"grant,omitzero"`
	Settings Settings  `json:"settings,omitzero"`
	Refused  string    `json:"refused,omitempty"`
	Later    string    `json:"later,omitempty"`
}

// A refusal is an error that trying again will not mend.
type refusal struct{ error }

// ErrOtherFleet is known to the branch by its words. It leaves the invitation unused.
var ErrOtherFleet = errors.New("the machine is of another fleet")

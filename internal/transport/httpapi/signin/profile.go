package signin

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"unicode"
)

// A Profile is what the provider says of a person.
type Profile struct {
	subject string
	// address is in lower case. It is empty unless it is verified, since anyone can claim one that is not.
	address string
	groups  []string
}

// Name returns the verified address, or else the provider's own name for the person.
func (p *Profile) Name() string { return cmp.Or(p.address, p.subject) }

// UnmarshalJSON adds the claims of an ID token, or of the user info. An address counts only if the same claims verify it.
func (p *Profile) UnmarshalJSON(text []byte) error {
	// A struct would also take "Email" or "Groups", which are other claims, and may be ones that people set for themselves.
	var claims map[string]any
	if err := json.Unmarshal(text, &claims); err != nil {
		return err
	}
	if claims["sub"] != p.subject {
		return errors.New("its claims name more than one subject")
	}
	// Some providers quote email_verified, and do not put a single group in a list.
	if verified := claims["email_verified"]; verified == true || verified == "true" {
		address, _ := claims["email"].(string)
		p.address = cmp.Or(p.address, lowerASCII(address))
	}
	groups, _ := claims["groups"].([]any)
	for _, group := range append(groups, claims["groups"]) {
		if name, ok := group.(string); ok {
			p.groups = append(p.groups, name)
		}
	}
	return nil
}

// Matches reports whether an entry of Allow covers the person. An entry with an @ matches only an address and
// never a group, since a provider may let people name groups as they like. One that starts with "group:" can name any group.
func (p *Profile) Matches(entry string) bool {
	if group, ok := strings.CutPrefix(entry, "group:"); ok && slices.Contains(p.groups, group) {
		return true
	}
	if strings.Contains(entry, "@") {
		return lowerASCII(entry) == p.address
	}
	return entry == "*" || slices.Contains(p.groups, entry)
}

// lowerASCII leaves other letters alone. Some, such as the Kelvin sign, would turn into a letter of another's address.
func lowerASCII(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
}

package httpapi

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

const tokensHeader = "# NAME RIGHTS SHA-256. Delete a line to withdraw its token; nodes notice within a second.\n"

var tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

type token struct {
	name   string
	rights []Right
}

// A tokenSet is keyed by the SHA-256 of each secret. A secret is 130 random
// bits, so it needs no salt, and the file is of no use to one who reads it.
type tokenSet map[[sha256.Size]byte]token

func parseTokens(files [][]byte) (tokenSet, error) {
	tokens := tokenSet{}
	for i, line := range strings.Split(string(files[0]), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if len(fields) != 3 {
			return nil, fmt.Errorf("line %d: want NAME RIGHTS SHA-256, as 'treetop token' writes", i+1)
		}
		rights, err := ParseRights(strings.Split(fields[1], ","))
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		hash, err := hex.DecodeString(fields[2])
		if err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("line %d: the third field must be the token's SHA-256 in hexadecimal", i+1)
		}
		tokens[[sha256.Size]byte(hash)] = token{fields[0], rights}
	}
	return tokens, nil
}

// ParseRights checks the names of one or more rights.
func ParseRights(names []string) ([]Right, error) {
	if len(names) == 0 {
		return nil, errors.New("name at least one right: ask, ingest or admin")
	}
	rights := make([]Right, len(names))
	for i, name := range names {
		if rights[i] = Right(name); rights[i] != Ask && rights[i] != Ingest && rights[i] != Admin {
			return nil, fmt.Errorf("%q is not a right: use ask, ingest or admin", name)
		}
	}
	return rights, nil
}

// AddToken makes a token, appends its hash to the file at path, and returns it.
func AddToken(path, name string, rights ...Right) (secret string, err error) {
	if !tokenName.MatchString(name) {
		return "", fmt.Errorf("%q cannot name a token: use letters, digits and . _ @ -", name)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	old, err := io.ReadAll(file)
	if err != nil {
		return "", err
	}
	tokens, err := parseTokens([][]byte{old})
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	for _, token := range tokens {
		if token.name == name {
			return "", fmt.Errorf("%s already has a token named %q: choose another name, or delete its line", path, name)
		}
	}
	var lead string
	if len(old) == 0 {
		lead = tokensHeader
	} else if old[len(old)-1] != '\n' {
		lead = "\n"
	}
	names := make([]string, len(rights))
	for i, right := range rights {
		names[i] = string(right)
	}
	secret = "treetop_" + rand.Text()
	if _, err := fmt.Fprintf(file, "%s%s %s %x\n", lead, name, strings.Join(names, ","), sha256.Sum256([]byte(secret))); err != nil {
		return "", err
	}
	return secret, file.Sync()
}

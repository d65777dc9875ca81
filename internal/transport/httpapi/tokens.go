package httpapi

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/sys/textfile"
)

const tokensHeader = "# NAME RIGHTS SHA-256 [EXPIRY]. Delete a line to withdraw its token; nodes notice within a second.\n"

var tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

// A Token is one line of a tokens file, without its secret.
type Token struct {
	Name   string
	Rights []Right
	// Expires is zero for a token that lasts until its line is deleted.
	Expires time.Time
}

// A tokenSet is keyed by the SHA-256 of each secret. A secret is 130 random
// bits, so it needs no salt, and the file is of no use to one who reads it.
type tokenSet map[[sha256.Size]byte]Token

// parseTokens returns the tokens of all lines that parse, and the error of the first that does not.
func parseTokens(files [][]byte) (tokens tokenSet, first error) {
	tokens = tokenSet{}
	for i, line := range strings.Split(string(textfile.Decode(files[0])), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if err := tokens.add(fields); err != nil && first == nil {
			first = fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return tokens, first
}

func (tokens tokenSet) add(fields []string) error {
	if len(fields) != 3 && len(fields) != 4 {
		return errors.New("want NAME RIGHTS SHA-256 [EXPIRY], as 'treetop token' writes")
	}
	rights, err := ParseRights(strings.Split(fields[1], ","))
	if err != nil {
		return err
	}
	hash, err := hex.DecodeString(fields[2])
	if err != nil || len(hash) != sha256.Size {
		return errors.New("the third field must be the token's SHA-256 in hexadecimal")
	}
	token := Token{Name: fields[0], Rights: rights}
	if len(fields) == 4 {
		token.Expires, err = time.Parse(time.RFC3339, fields[3])
		// The zero time would stand for no expiry.
		if err != nil || token.Expires.IsZero() {
			return errors.New("the expiry must be a time such as 2027-06-30T00:00:00Z")
		}
	}
	tokens[[sha256.Size]byte(hash)] = token
	return nil
}

// ParseRights checks the names of one or more rights.
func ParseRights(names []string) ([]Right, error) {
	if len(names) == 0 {
		return nil, errors.New("name at least one right: ask, personal, ingest or admin")
	}
	rights := make([]Right, len(names))
	for i, name := range names {
		rights[i] = Right(name)
		if rights[i] != Ask && rights[i] != Ingest && rights[i] != Admin && rights[i] != Personal {
			return nil, fmt.Errorf("%q is not a right: use ask, personal, ingest or admin", name)
		}
	}
	return rights, nil
}

// AddToken makes a token's secret, appends its hash to the file at path, and returns it. Only its owner can read a new file.
func AddToken(path string, token Token) (secret string, err error) {
	name := token.Name
	if !tokenName.MatchString(name) {
		return "", fmt.Errorf("%q cannot name a token: use letters, digits and . _ @ -", name)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// Otherwise taking back a failed line could cut off another that was added meanwhile.
	if err := durable.Lock(file); err != nil {
		return "", fmt.Errorf("lock %s: %w", path, err)
	}
	old, err := io.ReadAll(file)
	if err != nil {
		return "", err
	}
	if bytes.IndexByte(old, 0) >= 0 {
		return "", fmt.Errorf("%s is not UTF-8, so no line can be added: save it as UTF-8", path)
	}
	tokens, err := parseTokens([][]byte{old})
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	for _, other := range tokens {
		if other.Name == name {
			return "", fmt.Errorf("%s already has a token named %q: choose another name, or delete its line", path, name)
		}
	}
	var lead string
	if len(old) == 0 {
		lead = tokensHeader
	} else if old[len(old)-1] != '\n' {
		lead = "\n"
	}
	names := make([]string, len(token.Rights))
	for i, right := range token.Rights {
		names[i] = string(right)
	}
	secret = "treetop_" + rand.Text()
	line := fmt.Sprintf("%s %s %x", name, strings.Join(names, ","), sha256.Sum256([]byte(secret)))
	if !token.Expires.IsZero() {
		line += " " + token.Expires.UTC().Format(time.RFC3339)
	}
	if _, err := fmt.Fprintln(file, lead+line); err != nil {
		// A full disk may have taken part of the line.
		return "", errors.Join(err, file.Truncate(int64(len(old))))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	return secret, errors.Join(file.Sync(), dir.Sync(), dir.Close())
}

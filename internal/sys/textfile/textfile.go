// Package textfile reads text as editors, spreadsheets and shells save it: in UTF-8, or with a
// byte-order mark in UTF-8 or UTF-16. Text with no mark is left as it is, valid or not, so that
// its reader can say where it is wrong.
package textfile

import (
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns the text of r in UTF-8, without a byte-order mark. Broken UTF-16 is an error.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(&wholeUTF16{r: r}, unicode.BOMOverride(transform.Nop))
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Decode is NewReader for a small file, and also ends each line with a plain newline.
func Decode(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // it refuses no input
	return []byte(lineEnds.Replace(string(text)))
}

package textfile

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// asLatin replaces the Cyrillic and Greek capitals that look like Latin ones.
var asLatin = strings.NewReplacer(
	"\u0410", "A", "\u0412", "B", "\u0421", "C", "\u0415", "E", "\u041d", "H", "\u0406", "I", "\u0408", "J", "\u041a", "K",
	"\u041c", "M", "\u041e", "O", "\u0420", "P", "\u0405", "S", "\u0422", "T", "\u0425", "X", "\u0423", "Y",
	"\u0391", "A", "\u0392", "B", "\u0395", "E", "\u0397", "H", "\u0399", "I", "\u039a", "K", "\u039c", "M", "\u039d", "N",
	"\u039f", "O", "\u03a1", "P", "\u03a4", "T", "\u03a7", "X", "\u03a5", "Y", "\u0396", "Z",
)

// Fold returns the same string for names that a person would take for one: they differ only in case,
// in how letters are encoded, in the script of letters that look alike, in white space, in invisible characters, or in the kind of dash or quote.
func Fold(name string) string {
	plain := strings.Map(func(r rune) rune {
		switch {
		case unicode.In(r, unicode.Cf, unicode.Variation_Selector):
			return -1
		case unicode.Is(unicode.Dash, r):
			return '-'
		case unicode.Is(unicode.Quotation_Mark, r):
			return '\''
		}
		return r
	}, name)
	return strings.ToLower(asLatin.Replace(strings.ToUpper(strings.Join(strings.Fields(norm.NFKC.String(plain)), " "))))
}

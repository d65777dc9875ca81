package accesslog

import "strings"

const blanks = " \t"

// A byteSet is for trimming every field of every line, where strings.Trim would make its set anew each time.
type byteSet [256]bool

func newByteSet(members string) (set byteSet) {
	for i := range len(members) {
		set[members[i]] = true
	}
	return set
}

func (set *byteSet) trim(text string) string {
	for text != "" && set[text[0]] {
		text = text[1:]
	}
	for text != "" && set[text[len(text)-1]] {
		text = text[:len(text)-1]
	}
	return text
}

var blankSet = newByteSet(blanks)

func trimBlanks(text string) string { return blankSet.trim(text) }

// A field is a run of text between blanks or between quotation marks.
type field struct {
	// text is the field without its label and its quotation marks. Escapes are left as they are.
	text   string
	label  string // what stands before an equals sign, as in cache=HIT
	quoted bool
	start  int // its offset in the line
}

func (f field) bare() bool { return !f.quoted && f.label == "" }

func (f field) isNumber() bool { return f.bare() && isDigits(f.text) }

// split parts a line into fields. closed is false if the line ends within quotation marks.
func (p *Parser) split(line string) (fields []field, closed bool) {
	fields = p.fields[:0]
	for i := 0; i < len(line); {
		if isBlank(line[i]) {
			i++
			continue
		}
		f, from := field{start: i}, i
		for ; i < len(line) && !isBlank(line[i]) && (line[i] != '"' || i > from && line[i-1] == '\\'); i++ {
			if line[i] == '=' && f.label == "" {
				f.label, from = line[f.start:i], i+1
			}
		}
		f.text = line[from:i]
		if i == from && i < len(line) && line[i] == '"' {
			end := closingQuote(line, i)
			if end < 0 {
				return fields, false
			}
			f.text, f.quoted, i = line[i+1:end], true, end+1
		}
		fields = append(fields, f)
	}
	p.fields = fields
	return fields, true
}

// closingQuote returns the offset of the quotation mark that closes the one at open, or -1.
func closingQuote(line string, open int) int {
	for at := open; ; {
		n := strings.IndexByte(line[at+1:], '"')
		if n < 0 {
			return -1
		}
		at += 1 + n
		if backslashes := at - len(strings.TrimRight(line[:at], `\`)); backslashes%2 == 0 {
			return at
		}
	}
}

// cutWords fills words from the start of text, with no regard to quotation marks, and returns
// what follows the last one. Words that are lacking are empty.
func cutWords(text string, words []string) (rest string) {
	at := 0
	for i := range words {
		for at < len(text) && isBlank(text[at]) {
			at++
		}
		from := at
		for at < len(text) && !isBlank(text[at]) {
			at++
		}
		words[i] = text[from:at]
	}
	return text[at:]
}

func isBlank(b byte) bool { return b == ' ' || b == '\t' }

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

func isLetter(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' }

func isDigits(text string) bool {
	for i := range len(text) {
		if !isDigit(text[i]) {
			return false
		}
	}
	return text != ""
}

// isEmpty reports whether a field has no value, for which servers write a dash.
func isEmpty(text string) bool { return text == "" || text == "-" }

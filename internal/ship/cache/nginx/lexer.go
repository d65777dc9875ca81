package nginx

import (
	"regexp"
	"strings"
)

// forCrossplane respells nginx's settings where crossplane's lexer would part them otherwise than nginx does.
// It quotes each word that holds a }, and empties each block of Lua. Every line keeps its number.
func forCrossplane(text string) string {
	var out strings.Builder
	directive := ""
	for text != "" {
		token := text[:nginxTokenLength(text)]
		text = text[len(token):]
		switch token[0] {
		case ' ', '\t', '\r', '\n', '#':
		case '{', '}', ';':
			if token == "{" && strings.HasSuffix(directive, "_by_lua_block") {
				end := luaLength(text)
				token, text = token+strings.Repeat("\n", strings.Count(text[:end], "\n")), text[end:]
			}
			directive = ""
		default:
			if directive == "" {
				directive = strings.Trim(token, `"'`)
			}
			if token[0] != '"' && token[0] != '\'' && strings.Contains(token, "}") {
				token = `"` + escapeQuotes.Replace(token) + `"`
			}
		}
		out.WriteString(token)
	}
	return out.String()
}

var escapeQuotes = strings.NewReplacer(`\\`, `\\`, `\"`, `\"`, `"`, `\"`)

// nginxTokenLength measures the word, string, comment or single character that starts text.
func nginxTokenLength(text string) int {
	const ends = " \t\r\n;{"
	if text[0] == '#' {
		return lengthThrough(text, "\n")
	} else if strings.Contains(ends+"}", text[:1]) {
		return 1
	}
	quoted, variable := text[0] == '"' || text[0] == '\'', false
	for i := 0; i < len(text); i++ {
		b := text[i]
		switch {
		case b == '\\':
			i++
		case quoted && i > 0 && b == text[0]:
			return i + 1
		case quoted, variable && b == '{':
		case strings.IndexByte(ends, b) >= 0:
			return i
		}
		variable = b == '$'
	}
	return len(text)
}

// luaToken is a brace, the start of a long string or comment, a comment, or a string.
var luaToken = regexp.MustCompile(`[{}]|(?:--)?\[(=*)\[|--.*|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*'`)

// luaLength measures a block of Lua up to its closing brace. It returns 0 if there is none.
func luaLength(text string) int {
	for at, depth := 0, 0; ; {
		m := luaToken.FindStringSubmatchIndex(text[at:])
		if m == nil {
			return 0
		}
		first := text[at+m[0]]
		at += m[1]
		switch {
		case m[2] >= 0:
			at += lengthThrough(text[at:], "]"+strings.Repeat("=", m[3]-m[2])+"]")
		case first == '{':
			depth++
		case first == '}' && depth == 0:
			return at - 1
		case first == '}':
			depth--
		}
	}
}

// lengthThrough measures text as far as the first end, which it includes, or else all of it.
func lengthThrough(text, end string) int {
	_, rest, _ := strings.Cut(text, end)
	return len(text) - len(rest)
}

// Package console is the coordinator's web page. It is plain HTML, CSS and
// JavaScript modules with no build step, and a client of the public HTTP
// interface like any other: the page itself holds no data and needs no token.
package console

import (
	"bytes"
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var static embed.FS

// policy lets the page load its own files and call its own server, and nothing
// else. Trusted types with no policy turn every way of parsing a string as
// markup into an error, so a key cannot become an element even through a bug.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// mediaTypes is spelt out because a module does not load under a wrong type, and the host's table may have one.
var mediaTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the page at / and its files under /static/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Path[min(1, len(r.URL.Path)):]
		if name == "" {
			name = "static/index.html"
		}
		content, err := fs.ReadFile(static, name)
		if err != nil {
			http.NotFound(w, r)
			return
		}
		// Any site can send a browser here, and a question costs every link in
		// the fleet. A link from elsewhere fills in the form, and a person asks.
		if site := r.Header.Get("Sec-Fetch-Site"); site == "cross-site" || site == "same-site" {
			content = bytes.Replace(content, []byte("<body>"), []byte("<body data-from-elsewhere>"), 1)
		}
		h := w.Header()
		h.Set("Content-Type", mediaTypes[path.Ext(name)])
		h.Set("Content-Security-Policy", policy)
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
		w.Write(content)
	})
}

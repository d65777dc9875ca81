package accesslog

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func TestOpenGoesByContent(t *testing.T) {
	pack := func(text string, wrap func(io.Writer) io.WriteCloser) string {
		var out bytes.Buffer
		w := wrap(&out)
		if _, err := io.WriteString(w, text); err != nil || w.Close() != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	gzipped := func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) }
	utf16 := func(order unicode.Endianness) func(io.Writer) io.WriteCloser {
		return func(w io.Writer) io.WriteCloser {
			return transform.NewWriter(w, unicode.UTF16(order, unicode.UseBOM).NewEncoder())
		}
	}
	const text = "BZh is a client's choice\n/café\n"
	for name, file := range map[string]string{
		"plain":          text,
		"gzip members":   pack(text[:9], gzipped) + pack(text[9:], gzipped),
		"zstd":           pack(text, func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z }),
		"xz":             pack(text, func(w io.Writer) io.WriteCloser { z, _ := xz.NewWriter(w); return z }),
		"UTF-16LE":       pack(text, utf16(unicode.LittleEndian)),
		"UTF-16BE":       pack(text, utf16(unicode.BigEndian)),
		"gzip of UTF-16": pack(pack(text, utf16(unicode.LittleEndian)), gzipped),
		"gzip twice":     pack(pack(text, gzipped), gzipped), // as logrotate leaves a log that nginx compressed
	} {
		r, err := Open(strings.NewReader(file))
		if err != nil {
			t.Fatal(name, err)
		}
		if got, err := io.ReadAll(r); string(got) != text || err != nil || Encoded([]byte(file)) != (name != "plain") {
			t.Errorf("%s gave %q, %v", name, got, err)
		}
	}
	if _, err := Open(strings.NewReader("PK\x03\x04\x14\x00")); err == nil || !strings.Contains(err.Error(), "zip") {
		t.Errorf("a zip file gave %v", err)
	}
}

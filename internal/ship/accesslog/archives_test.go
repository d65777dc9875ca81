package accesslog

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

func TestNoArchiveThatIsCutShortPassesForWhole(t *testing.T) {
	text := bytes.Repeat([]byte("a line of a log\n"), 100)
	for name, pack := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gzip": func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(w), nil },
		"zstd": func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) },
		"xz": func(w io.Writer) (io.WriteCloser, error) {
			return xz.WriterConfig{BlockSize: 900, DictCap: 4096}.NewWriter(w)
		},
	} {
		var one bytes.Buffer
		w, err := pack(&one)
		if err == nil {
			_, err = w.Write(text)
			err = errors.Join(err, w.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		two := bytes.Repeat(one.Bytes(), 2)
		for n := 8; n <= len(two); n++ {
			r, err := Open(bytes.NewReader(two[:n]))
			if err == nil {
				_, err = io.ReadAll(r)
			}
			if isWhole := n%one.Len() == 0; isWhole != (err == nil) {
				t.Errorf("%d of %d bytes of %s give %v", n, len(two), name, err)
			}
		}
	}
}

package accesslog

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding/unicode"
)

// headBytes is how much of a file shows its encoding.
const headBytes = 512

type decoder func(io.Reader) (io.Reader, error)

// decoders are chosen by a file's first bytes, since a file may have any name.
var decoders = map[string]decoder{
	"\x1f\x8b":         func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) },
	"BZh":              func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil },
	"\xfd7zXZ":         func(r io.Reader) (io.Reader, error) { return xz.NewReader(&xzFile{Reader: r}) },
	"\x28\xb5\x2f\xfd": fromZstd,
	"\x50\x2a\x4d\x18": fromZstd, // pzstd starts with a frame to skip
	"\xff\xfe":         fromUTF16,
	"\xfe\xff":         fromUTF16,
	"\x04\x22\x4d\x18": unsupported("lz4"),
	"PK\x03\x04":       unsupported("zip"),
	"\x1f\x9d":         unsupported("compress"),
	"LZIP":             unsupported("lzip"),
	"\x89LZO":          unsupported("lzop"),
	"\xce\xfa\xce\x0a": func(io.Reader) (io.Reader, error) { return nil, errBinaryLog },
}

// An xzFile fails at its end unless that is a stream's footer. The decoder takes an end inside a block's header for a whole file.
type xzFile struct {
	io.Reader
	last [2]byte // before any padding
}

func (f *xzFile) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	read := bytes.TrimRight(p[:n], "\x00")
	for _, b := range read[max(0, len(read)-2):] {
		f.last = [2]byte{f.last[1], b}
	}
	if err == io.EOF && string(f.last[:]) != "YZ" {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// fromZstd decodes with no goroutines, so its reader needs no closing.
func fromZstd(r io.Reader) (io.Reader, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
}

func fromUTF16(r io.Reader) (io.Reader, error) {
	return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(r), nil
}

func unsupported(name string) decoder {
	return func(io.Reader) (io.Reader, error) {
		return nil, errors.New("the log is compressed with " + name + ": unpack it, or use gzip, zstd, bzip2 or xz")
	}
}

// decoderFor returns nil for plain text. A client may choose how a log starts, but cannot write
// control characters, so a magic number counts only together with one.
func decoderFor(head []byte) decoder {
	head = head[:min(len(head), headBytes)]
	for magic, decode := range decoders {
		if bytes.HasPrefix(head, []byte(magic)) && bytes.ContainsFunc(head, isBinary) {
			return decode
		}
	}
	return nil
}

// Encoded reports whether Open would change a file that starts with head, its first 512 bytes.
func Encoded(head []byte) bool { return decoderFor(head) != nil }

// Open returns the text of a log that is plain, in UTF-16, or in gzip, zstd, bzip2 or xz.
// Closing the result does not close r.
func Open(r io.Reader) (io.ReadCloser, error) {
	const mostLayers = 3 // logrotate compresses a log even if the cache has
	for range mostLayers {
		head, err := io.ReadAll(io.LimitReader(r, headBytes))
		if err != nil {
			r = failedReader{err} // the text before the damage is still good
		}
		r = bufio.NewReader(io.MultiReader(bytes.NewReader(head), r))
		decode := decoderFor(head)
		if decode == nil {
			break
		}
		r, err = decode(r)
		if err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	return io.NopCloser(r), nil
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

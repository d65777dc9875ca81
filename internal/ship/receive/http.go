package receive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/peeraddr"
)

// mostAtOnce bounds the requests whose bodies are in memory. Further ones wait.
const mostAtOnce = 8

const protobufType = "application/x-protobuf"

// The causes for which a body is refused. They reach answers, so none quotes it.
var (
	errTooLarge = fmt.Errorf("a request has over %d MiB, %d records or %d parts of OTLP: make the sender's batches smaller", MostBytes>>20, MostRecords, mostParts)
	errEncoding = errors.New("a request has an unknown Content-Encoding: use gzip, zstd or none")
	errPacking  = errors.New("a request's compressed body is damaged")
	errArray    = errors.New("a request starts as a JSON array, but is not an array of records or lines")
	errNotOTLP  = errors.New("a request to /v1/logs is not OTLP logs in protobuf, or in JSON with text in UTF-8: send other records to /v1/lines")
)

// A decoder returns the records of an unpacked body. Those that have a Sum have it with the seed.
type decoder func(body []byte, mediaType string, seed uint64) ([]Record, error)

// Mount adds the routes that fill the inbox.
func (in *Inbox) Mount(s *httpapi.Server) {
	places := make(chan struct{}, mostAtOnce)
	handler := func(decode decoder) httpapi.Handler {
		return httpapi.NoParameters(func(w http.ResponseWriter, r *http.Request) error {
			select {
			case places <- struct{}{}:
				defer func() { <-places }()
			case <-r.Context().Done():
				return r.Context().Err()
			}
			sender := s.Asker(r)
			if peeraddr.IsLoopbackName(sender) {
				sender = "" // it has no token, and may retry from ::1 what it sent from 127.0.0.1
			}
			return in.serve(w, r, sender, decode)
		})
	}
	s.Handle("POST /v1/lines", httpapi.Ingest, handler(decodeLines))
	s.Handle("POST /v1/logs", httpapi.Ingest, handler(inTurn(decodeOTLP)))
}

// inTurn decodes one body at a time. One of OTLP can take twenty times its size meanwhile.
func inTurn(decode decoder) decoder {
	var turn sync.Mutex
	return func(body []byte, mediaType string, seed uint64) ([]Record, error) {
		turn.Lock()
		defer turn.Unlock()
		return decode(body, mediaType, seed)
	}
}

func (in *Inbox) serve(w http.ResponseWriter, r *http.Request, sender string, decode decoder) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, MostBytes+1))
	if err != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "the body did not arrive whole: send it again")
	}
	request := newRequest(r.Header, body, sender, decode)
	if err := in.Submit(r.Context(), request); err != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v", err)
	}
	if why := request.Refusal; why != nil {
		status := http.StatusBadRequest
		if why == errTooLarge {
			status = http.StatusRequestEntityTooLarge
		} else if why == errEncoding {
			status = http.StatusUnsupportedMediaType
		}
		return httpapi.Problemf(status, "%v. Nothing was counted, and its lines are a gap", why)
	}
	// OTLP's reply is an empty message, in the request's form.
	if mediaTypeOf(r.Header) == protobufType {
		w.Header().Set("Content-Type", protobufType)
		return nil
	}
	return httpapi.WriteJSON(w, struct{}{})
}

func mediaTypeOf(header http.Header) string {
	mediaType, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	return mediaType
}

// newRequest reads a body. Two senders may have the same lines, so their sums differ.
func newRequest(header http.Header, body []byte, sender string, decode decoder) *Request {
	body, err := unpack(body, header.Get("Content-Encoding"))
	if err != nil {
		return &Request{Refusal: err}
	}
	seed, key := xxh3.HashString(sender), header.Get("Idempotency-Key")
	records, err := decode(body, mediaTypeOf(header), seed)
	if err == nil && len(records) > MostRecords {
		err = errTooLarge
	}
	if err != nil {
		return &Request{Refusal: err}
	}
	return &Request{Records: records, Sum: xxh3.Hash128Seed(body, xxh3.HashStringSeed(key, seed)), HasKey: key != "", bytes: len(body)}
}

// unpack goes by the body's first bytes. It takes less than accesslog.Open, whose decoders allocate what a header asks for.
func unpack(body []byte, encoding string) (_ []byte, err error) {
	if !slices.Contains([]string{"", "identity", "gzip", "zstd"}, strings.ToLower(encoding)) {
		return nil, errEncoding
	}
	startsWith := func(magic string) bool { return len(body) <= MostBytes && bytes.HasPrefix(body, []byte(magic)) }
	decode := func(text io.Reader, failure error) {
		if failure == nil {
			body, failure = io.ReadAll(io.LimitReader(text, MostBytes+1))
		}
		err = cmp.Or(err, failure)
	}
	if startsWith("\x1f\x8b") {
		decode(gzip.NewReader(bytes.NewReader(body)))
	} else if startsWith("\x28\xb5\x2f\xfd") {
		decode(zstd.NewReader(bytes.NewReader(body), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(2*MostBytes)))
	}
	if startsWith("\xff\xfe") || startsWith("\xfe\xff") {
		decode(unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(bytes.NewReader(body)), nil)
	}
	switch {
	case len(body) > MostBytes, errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, errTooLarge
	case err != nil:
		return nil, errPacking
	case accesslog.Encoded(body):
		return nil, errEncoding
	}
	return body, nil
}

package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

const problemType = "application/problem+json"

// statusGone is logged and counted for a caller that hung up, as nginx does.
const statusGone = 499

// Problemf returns an error for the caller to see. It should say what to change.
func Problemf(status int, format string, args ...any) *client.Problem {
	return &client.Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, args...)}
}

// Laterf is Problemf for a request that may succeed if it is sent again.
func Laterf(status int, format string, args ...any) *client.Problem {
	problem := Problemf(status, format, args...)
	problem.RetryAfter = time.Second
	return problem
}

// WriteJSON replies with 200 and value.
func WriteJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writeBody(w, http.StatusOK, "application/json", body)
	return nil
}

// AppendJSON replies with 200 and whatever encode appends to a buffer, which is then used again.
func AppendJSON(w http.ResponseWriter, encode func([]byte) ([]byte, error)) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	body, err := encode((*buffer)[:0])
	if err != nil {
		return err
	}
	*buffer = slices.Grow(body, 1)
	writeBody(w, http.StatusOK, "application/json", *buffer)
	return nil
}

// A reply of over longReply bytes is compressed, unless it stays on this machine: it shares
// the coordinator's port with the branches. Level 2 leaves a quarter, and no level does much better.
const longReply, gzipLevel = 32 << 10, 2

var (
	buffers     = sync.Pool{New: func() any { return new([]byte) }}
	compressors = sync.Pool{New: func() any {
		compressor, _ := gzip.NewWriterLevel(nil, gzipLevel) // the level is valid
		return compressor
	}}
)

func worthCompressing(r *http.Request, bytes int) bool {
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	if bytes <= longReply || err != nil || peer.Addr().IsLoopback() {
		return false
	}
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if name, weight, weighted := strings.Cut(strings.ReplaceAll(coding, " ", ""), ";q="); name == "gzip" {
			return !weighted || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}

// Parking runs a handler, and offers the body of its reply to park. If that returns a copy,
// the reply is sent from it once the handler has returned, and so holds none of the handler's memory.
func Parking(w http.ResponseWriter, park func(body []byte) io.Reader, handle func() error) error {
	reply, ok := w.(*replyWriter)
	if !ok {
		return handle()
	}
	reply.park = park
	err := handle()
	if reply.sendParked != nil {
		reply.sendParked()
	}
	return err
}

func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	body = append(body, '\n')
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	size := len(body)
	if reply, ok := w.(*replyWriter); ok && reply.park != nil {
		if parked := reply.park(body); parked != nil {
			reply.sendParked = func() { sendBody(w, status, parked, size) }
			return
		}
	}
	sendBody(w, status, bytes.NewReader(body), size)
}

// sendBody ignores failures to write, which mean that nobody is left to tell.
func sendBody(w http.ResponseWriter, status int, body io.Reader, size int) {
	if reply, ok := w.(*replyWriter); !ok || !worthCompressing(reply.request, size) {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		w.WriteHeader(status)
		_, _ = io.Copy(w, body)
		return
	}
	w.Header().Set("Content-Encoding", "gzip")
	w.WriteHeader(status)
	compressor, chunks := compressors.Get().(*gzip.Writer), bufio.NewWriterSize(w, writeChunk)
	defer compressors.Put(compressor)
	compressor.Reset(chunks)
	// Without its end, a body that could not be read does not pass for whole.
	if _, err := io.Copy(compressor, body); err == nil {
		_, _ = compressor.Close(), chunks.Flush()
	}
}

func writeProblem(w http.ResponseWriter, problem *client.Problem) {
	if problem.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(problem.RetryAfter.Seconds()))))
	}
	if problem.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="treetop"`)
	}
	body, _ := json.Marshal(problem) // it holds only strings and numbers
	writeBody(w, problem.Status, problemType, body)
}

// refusePlainHTTP answers a caller who has left the s out of https. The standard library's reply is not a problem, so clients show only its status.
func refusePlainHTTP(w io.Writer) {
	body, _ := json.Marshal(Problemf(http.StatusBadRequest, "this node speaks only HTTPS: change http:// to https:// in its URL")) // as above
	reply := http.Response{
		StatusCode: http.StatusBadRequest, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {problemType}}, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	_ = reply.Write(w) // nobody is left to tell
}

// fail tells the caller of a handler's error.
func (s *Server) fail(w *replyWriter, r *http.Request, right Right, err error) {
	problem, public := errors.AsType[*client.Problem](err)
	switch {
	case w.status != 0:
		// Part of a 200 has gone out. Only a broken connection can now say that it is not whole.
		if right != Public { // or anyone could fill the log by hanging up
			s.log.Warn("a reply was cut short", "route", r.Pattern, "error", err)
		}
		panic(http.ErrAbortHandler)
	case public:
		s.log.Debug("refused a request", "route", r.Pattern, "from", r.RemoteAddr, "status", problem.Status, "why", problem.Detail)
	case r.Context().Err() != nil:
		problem = Problemf(statusGone, "the request was cancelled")
	default:
		s.log.Error("a request failed", "route", r.Pattern, "error", err)
		problem = Problemf(http.StatusInternalServerError, "the node failed: its log says why")
	}
	if errors.As(err, new(referral)) {
		w.Header().Set(adminsocket.Header, s.socket.Addr().String())
	}
	w.why = problem.Detail
	writeProblem(w, problem)
}

// A replyWriter notes the status, and turns the plain-text errors of the
// standard library's handlers, such as the router's, into problems.
type replyWriter struct {
	http.ResponseWriter
	request  *http.Request
	status   int
	replaced bool
	// why is what a refused caller was told.
	why string
	// See Parking.
	park       func(body []byte) io.Reader
	sendParked func()
}

func (w *replyWriter) WriteHeader(status int) {
	w.status = status
	if status < http.StatusBadRequest || w.Header().Get("Content-Type") == problemType {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	problem := Problemf(status, "%s %s failed", w.request.Method, w.request.URL.Path)
	switch status {
	case http.StatusNotFound:
		problem.Detail = fmt.Sprintf("this node has no %s: updates go to a branch's /v1/updates, and questions to a coordinator's /v1/top", w.request.URL.Path)
	case http.StatusMethodNotAllowed:
		problem.Detail = fmt.Sprintf("%s does not take %s here: use %s", w.request.URL.Path, w.request.Method, w.Header().Get("Allow"))
	}
	writeProblem(w.ResponseWriter, problem)
	w.replaced = true
}

func (w *replyWriter) Write(p []byte) (int, error) {
	if w.replaced {
		return len(p), nil
	}
	w.status = max(w.status, http.StatusOK)
	return w.ResponseWriter.Write(p)
}

// Unwrap lets http.ResponseController reach the connection.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

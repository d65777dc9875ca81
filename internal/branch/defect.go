package branch

import (
	"errors"
	"log/slog"
	"reflect"
	"runtime/debug"
	"strings"

	"github.com/fernway/treetop/internal/branch/store"
)

var errDefect = errors.New("it has met a defect: see its log")

// confined runs one read, and turns a panic into that read's failure.
//
// A panic that passes through the store still ends the process. The store's tallies serve every question, and
// one that is half changed could give a wrong answer, where a restart costs only time.
func confined(log *slog.Logger, read func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		stack := string(debug.Stack())
		if strings.Contains(stack, reflect.TypeFor[store.Store]().PkgPath()) {
			panic(cause)
		}
		log.Error("a read has a defect", "panic", cause, "stack", stack)
		err = errDefect
	}()
	return read()
}

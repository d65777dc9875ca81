package branch

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// readMarks reads those headers of a batch that are true or false, in the spellings that a query may have.
func readMarks(header http.Header) (marks struct{ isNew, overflow, lacksKeys bool }, _ error) {
	for _, m := range []struct {
		name string
		set  *bool
	}{{client.NewBatchHeader, &marks.isNew}, {client.OverflowHeader, &marks.overflow}, {client.LacksKeysHeader, &marks.lacksKeys}} {
		text := cmp.Or(header.Get(m.name), "false")
		set, err := strconv.ParseBool(text)
		if err != nil {
			return marks, httpapi.Problemf(http.StatusBadRequest, "%s must be true or false, not %.40q; nothing was applied", m.name, text)
		}
		*m.set = set
	}
	return marks, nil
}

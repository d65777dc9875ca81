package launch

import (
	"errors"
	"net/http"
)

// FinalFailure returns a request's error as one that no client waits out. The lab must
// see that a coordinator was down, which a client would hide by asking again.
func FinalFailure(request *http.Request, err error) error {
	if err == nil || request.Context().Err() != nil {
		return err
	}
	return errors.New(err.Error())
}

//go:build !linux

package doctor

import "errors"

func clockIsSynchronised() (bool, error) { return false, errors.ErrUnsupported }

package branch

// Verify checks the files of a data folder that are the branch's own, and not its store's. It changes nothing.
func Verify(dir string) error {
	_, err := openLosses(dir, nil, nil)
	return err
}

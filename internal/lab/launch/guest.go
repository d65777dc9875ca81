package launch

// NewAddress returns a loopback HOST:PORT that nothing else on the machine will use.
func (f *Fleet) NewAddress() (string, error) { return f.addresses.next() }

// AddGuest lays out some other program to live and die with the fleet. It is
// not started. It is ready once readyURL answers, and args[0] is its name.
func (f *Fleet) AddGuest(name, path string, args []string, readyURL string) *Process {
	return f.addProcess("guest+"+name, path, args, readyURL)
}

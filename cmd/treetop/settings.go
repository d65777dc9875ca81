package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/window"
)

func newSettingsCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	cmd := &cobra.Command{
		Use:   "settings [NAME=VALUES...]",
		Short: "Show or change what is set once for all branches",
		Long: `Show or change what is set once for all branches. A branch hears of a change at once, or when it
next connects, and keeps it on its disk. NAME= with no values clears a setting.

  coordinators  addresses that every branch dials, besides those of its own --coordinator
  drop-param    parameters that shippers and imports take out of each key's query from now on
  keep-param    the only parameters that they leave in it
  min-coverage  the default of --min-coverage, such as 99%. An incomplete answer that meets it
                exits with 0, and is grey in the console and not amber. It is still incomplete
  personal      how long branches keep counts by client and by agent, such as 48h, up to 30d.
                Without it they count none, and delete what they have.
                A spool gives them only after 'treetop spool setup CACHE --personal'
  zone          the time zone of days and months, such as Europe/Berlin; UTC until it is set.
                Once the fleet has counted, days that have begun keep their zone

A shipper's own --drop-query, --drop-param or --keep-param comes before the fleet's.`,
		Example: `  treetop settings coordinators=hq1.example:7070,hq2.example:7070
  treetop settings 'drop-param=token,sig,utm_*'
  treetop settings min-coverage=99% zone=Europe/Berlin`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, changes []string) error {
			if err := changeSettings(&client.Settings{}, changes); err != nil {
				return usageError{err}
			}
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			settings, err := c.Settings(cmd.Context())
			if err == nil && len(changes) > 0 {
				_ = changeSettings(settings, changes) // they were checked above
				settings, err = c.SetSettings(cmd.Context(), *settings)
				warnIfUnwitnessed(cmd, err == nil && settings.Unwitnessed)
			}
			for i := 0; i < len(settingNames) && err == nil; i++ {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s=%s\n", settingNames[i], display.Safe(settingText(settings, settingNames[i])))
			}
			return err
		},
	}
	server.register(cmd, defaultCoordinator)
	return cmd
}

var settingNames = []string{"coordinators", "drop-param", "keep-param", "min-coverage", "personal", "zone"}

// settingList returns the list that has a name, or nil.
func settingList(s *client.Settings, name string) *[]string {
	return map[string]*[]string{"coordinators": &s.Coordinators, "drop-param": &s.DropParams, "keep-param": &s.KeepParams}[name]
}

func settingText(s *client.Settings, name string) string {
	if list := settingList(s, name); list != nil {
		return strings.Join(*list, ",")
	} else if name == "zone" {
		return s.Zone
	}
	if name == "personal" {
		return personalText(s.PersonalSeconds)
	}
	return string(s.MinCoverage)
}

func changeSettings(s *client.Settings, changes []string) error {
	changed := map[string]bool{}
	for _, change := range changes {
		name, values, ok := strings.Cut(change, "=")
		if !ok || !slices.Contains(settingNames, name) {
			return fmt.Errorf("a change is NAME=VALUES, where NAME is one of %s, and not %q", strings.Join(settingNames, ", "), change)
		} else if changed[name] {
			return fmt.Errorf("give %s once, with commas between its values", name)
		}
		changed[name] = true
		if list := settingList(s, name); list != nil {
			*list = strings.FieldsFunc(values, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
			continue
		}
		if name == "personal" {
			if err := setPersonal(s, values); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			continue
		}
		if name == "zone" {
			s.Zone = values
			if _, err := window.LoadZone(values); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			continue
		}
		s.MinCoverage = client.MinCoverage(values)
		if err := s.MinCoverage.Check(); err != nil && values != "" {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func personalText(seconds int64) string {
	if seconds == 0 {
		return ""
	} else if seconds%3600 == 0 {
		return fmt.Sprintf("%dh", seconds/3600)
	}
	return fmt.Sprint(time.Duration(seconds) * time.Second)
}

func setPersonal(s *client.Settings, text string) (err error) {
	var retention time.Duration
	if text != "" && text != "off" {
		retention, err = window.ParseLast(text)
	}
	s.PersonalSeconds = int64((retention + time.Second - 1) / time.Second)
	return err
}

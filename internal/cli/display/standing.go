package display

import (
	"cmp"
	"strconv"

	"github.com/fernway/treetop/client"
)

// StandingQuestions writes a line for each standing question, and then why any of them has no new answer.
func (p Page) StandingQuestions(list []client.StandingQuestion) string {
	if len(list) == 0 {
		return p.paragraph(plain, "This coordinator has no standing questions. Name them in the file of 'treetop coordinator --standing'.")
	}
	var rows [][]string
	var failures string
	for _, q := range list {
		old := "-"
		if q.AgeSeconds != nil {
			old = age(*q.AgeSeconds)
		}
		rows = append(rows, []string{q.Name, cmp.Or(string(q.Status), "no answer"), old, q.Query})
		if q.Error != "" {
			failures += p.paragraph(warning, q.Name+" has no new answer: "+q.Error)
		}
	}
	return p.table("llr", []string{"NAME", "STATUS", "AGE", "QUESTION"}, rows) + failures
}

// StandingRows returns standing questions for CSV, header first.
func StandingRows(list []client.StandingQuestion) [][]string {
	rows := [][]string{{"name", "query", "status", "age_seconds", "error"}}
	for _, q := range list {
		var old string
		if q.AgeSeconds != nil {
			old = strconv.FormatFloat(*q.AgeSeconds, 'f', 0, 64)
		}
		rows = append(rows, []string{q.Name, q.Query, string(q.Status), old, q.Error})
	}
	return rows
}

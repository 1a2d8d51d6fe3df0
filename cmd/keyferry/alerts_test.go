package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("needs promtool, which comes with Prometheus")
	}
	if out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile("../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read("deploy/alerts.yml"), -1) {
		for _, path := range []string{"deploy/alerts_test.yml", "docs/reference.md"} {
			if !strings.Contains(read(path), alert[1]) {
				t.Errorf("%s lacks %s", path, alert[1])
			}
		}
	}
}

package api_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
)

func TestAMissingFileOfTheArchiveIsToldFromAFailure(t *testing.T) {
	for status, missing := range map[int]bool{403: true, 404: true, 429: false, 503: false} {
		fetch := api.FetchOver(func(context.Context, *api.HTTPRequest) (*api.HTTPResponse, error) {
			return &api.HTTPResponse{Status: status, Body: io.NopCloser(strings.NewReader(""))}, nil
		}, "https://archive.example")
		if _, err := fetch(t.Context(), "notice"); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("status %d gave %v", status, err)
		}
	}
}

package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"
)

// startAt returns what tells a shard when to start. "-" stands for a time that in will give once
// the shard is ready, since nobody knows beforehand how long a large drill takes to prepare.
func startAt(text string, in io.Reader, log io.Writer) (func(context.Context) (time.Time, error), error) {
	if text != "-" {
		start, err := parseTime(text)
		return func(context.Context) (time.Time, error) { return start, nil }, err
	}
	return func(ctx context.Context) (time.Time, error) {
		fmt.Fprintln(log, "prepared, and waiting for the start time on standard input")
		word, err := readWord(ctx, in)
		if err != nil {
			return time.Time{}, fmt.Errorf("reading the start time: %w", err)
		}
		return parseTime(word)
	}, nil
}

// readWord leaves its read behind if ctx ends first.
func readWord(ctx context.Context, in io.Reader) (string, error) {
	var word string
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Fscan(in, &word)
		read <- err
	}()
	select {
	case err := <-read:
		return word, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}

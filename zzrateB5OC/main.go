// rate PUBLIC.JSON URL RATE SECONDS TOKEN...: a messenger's edge server that looks accounts up at a steady rate, by the product's pipeline.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

func main() {
	text, _ := os.ReadFile(os.Args[1])
	b, err := client.ParseBundle(text)
	if err != nil {
		panic(err)
	}
	rate, _ := strconv.ParseFloat(os.Args[3], 64)
	seconds, _ := strconv.Atoi(os.Args[4])
	tokens, t := os.Args[5:], pipeline.New(pipeline.Options{Roots: b.Roots})
	var mu sync.Mutex
	tally := map[string]int{}
	go func() {
		for n, began := 0, time.Now(); ; time.Sleep(2 * time.Millisecond) {
			for ; float64(n) < time.Since(began).Seconds()*rate; n++ {
				go func(token string) {
					q := kt.SearchRequest{Label: fmt.Append(nil, "user", rand.N(8000))}
					_, err := t.RoundTrip(context.Background(), os.Args[2], &api.Request{Op: api.OpSearch, Body: q.Encode(), Token: token, Nonce: fmt.Sprint("@", time.Now().Unix())})
					what := "ok"
					if err != nil {
						what = fmt.Sprintf("%.110s", err)
					}
					mu.Lock()
					tally[what]++
					mu.Unlock()
				}(tokens[n%len(tokens)])
			}
		}
	}()
	for range seconds {
		time.Sleep(time.Second)
		mu.Lock()
		json.NewEncoder(os.Stdout).Encode(tally)
		clear(tally)
		mu.Unlock()
	}
}

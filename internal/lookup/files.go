package lookup

import (
	"context"
	"errors"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
)

// WriteFiles lets a builder of logs make a server's files without calling Run. It writes all that the server would load, from one cell that
// need not be in the layout, so that the server's first start is like any restart.
func (s *Server) WriteFiles(ctx context.Context, from *layout.Cell) error {
	env, config := s.storage.env, s.storage.config
	config.Share = s.storage.holdings.share()
	config.Backfill = &paged.Backfill{Net: env.Net, Donors: func(p epoch.Partition) []string { return []string{from.Holder(p).Name} }}
	donors := &paged.Donors{Donors: store.Donors{Host: env.Host, Net: env.Net}, Cell: from, Peers: func(epoch.Partition) []*layout.Node { return nil }}
	if err := paged.Load(ctx, env.Host, config, donors); err != nil {
		return err
	}
	opened, err := paged.Open(env.Host, config)
	if err != nil {
		return err
	}
	return errors.Join(opened.Backfill(), opened.Close())
}

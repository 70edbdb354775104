package api

import (
	"context"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// prunerOf returns nil for a request that has no filter.
func prunerOf(spec *tampv1.TableSpec, req predicate.Request) (*predicate.Pruner, error) {
	filter, err := predicate.FilterOf(req)
	if err != nil {
		return nil, badRequest(err)
	} else if filter == nil {
		return nil, nil
	}
	schema, err := schemaOf(spec)
	if err != nil {
		return nil, err
	}
	pruner, err := schema.Pruner(filter)
	if err != nil {
		return nil, badRequest(err)
	}
	return pruner, nil
}

// PruneFiles implements tampv1.TampServer.
func (*Service) PruneFiles(_ context.Context, req *tampv1.PruneFilesRequest) (*tampv1.PruneFilesResponse, error) {
	if err := rules.CheckSchemaSize(req.Spec); err != nil {
		return nil, badRequest(err)
	}
	pruner, err := prunerOf(req.Spec, req)
	if err != nil {
		return nil, err
	}
	answer, number := &tampv1.PruneFilesResponse{}, uint32(0)
	for _, run := range req.Runs {
		for _, file := range run.GetFiles() {
			if pruner == nil || pruner.Shows(run, file) {
				answer.Kept = append(answer.Kept, number)
			}
			number++
		}
	}
	return answer, nil
}

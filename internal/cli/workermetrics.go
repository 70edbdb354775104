package cli

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrystone/tamp/internal/telemetry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// serveWorkerMetrics sets a worker's hooks. No series names a table or a file, so a scrape needs no credential.
func serveWorkerMetrics(address string, config *worker.Config) (stop func(), _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot serve metrics at --metrics-listen: %w", err)
	}
	slots := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "tamp_worker_capacity", Help: "Jobs that this worker may run at once.", ConstLabels: prometheus.Labels{"build": config.Build},
	})
	running := prometheus.NewGauge(prometheus.GaugeOpts{Name: "tamp_worker_running_jobs", Help: "Jobs that this worker is running."})
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tamp_worker_job_seconds", Help: "From a job's grant until its outputs were stored, or it failed.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 18),
	}, []string{"format"})
	attempts := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tamp_worker_attempts_total", Help: "Attempts that have ended."}, []string{"outcome"})
	for _, outcome := range []string{"committed", "store_down", "bad_input", "other"} {
		attempts.WithLabelValues(outcome)
	}
	slots.Set(float64(config.Slots))
	config.Began = func(lease *tampv1.Lease) (ended func()) {
		running.Inc()
		timer := prometheus.NewTimer(seconds.WithLabelValues(lease.GetTable().GetFormat()))
		return func() {
			timer.ObserveDuration()
			running.Dec()
		}
	}
	config.Settled = func(_ *tampv1.Lease, err error) { attempts.WithLabelValues(outcomeOfAttempt(err)).Inc() }

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", telemetry.Handler(slots, running, seconds, attempts))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }() // It ends at Close.
	return func() { _ = server.Close() }, nil
}

func outcomeOfAttempt(err error) string {
	switch {
	case err == nil:
		return "committed"
	case errors.As(err, new(*worker.StoreDownError)):
		return "store_down"
	case errors.As(err, new(*worker.BadInputError)):
		return "bad_input"
	}
	return "other"
}

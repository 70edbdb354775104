// Package telemetry serves Prometheus the metrics that coordinators and workers both have.
package telemetry

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quarrystone/tamp/s3store"
)

// Handler serves a program's own metrics, beside those of its process and of its requests to the store.
func Handler(own ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(own...)
	registry.MustRegister(prometheus.CollectorFunc(collectStore), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 16})
}

func collectStore(out chan<- prometheus.Metric) {
	for _, used := range s3store.ProcessUsage() {
		counter := func(name, help string, value uint64) {
			described := prometheus.NewDesc("tamp_store_"+name+"_total", help, []string{"kind"}, nil)
			out <- prometheus.MustNewConstMetric(described, prometheus.CounterValue, float64(value), used.Kind)
		}
		counter("requests", "Requests that this process has sent to the store, with each retry.", used.Requests)
		counter("throttled_requests", "Requests that the store told to slow down.", used.Throttled)
		counter("failed_requests", "Requests that had no answer, or a server's error.", used.Failed)
		counter("bytes", "Bytes of objects that this process has read or stored.", used.Bytes)
	}
}

# Shipping for Kubernetes

## The problem

A trial from the manual alone found no image, chart or guide. A chart must also run `tamp init` with nobody watching, and will run it again: after an uninstall, in a second namespace, or when the disks are gone.
A plain init on empty disks makes a new, empty cluster beside the old one's objects. That deletes nothing, but readers then see no tables.

## Never a second cluster

| Option | Why not |
| --- | --- |
| Run the Job only at install | A reinstall is an install. |
| Leave a ConfigMap as a record | Another namespace, or another Kubernetes, does not see it. |
| Refuse a root that has a chain | Two installs that race both see none. |
| **Write a mark, then list the root** | Chosen. It needs only the listing that the chain already needs. |

Of two founders, the later to list sees the other's mark. Both may lose; each then withdraws, and its Job tries again. A node that dies between its mark and its own sync leaves the root reserved, and the refusal names the object to delete.
A store that does not answer is a refusal too. A plain `tamp init` is unchanged, since several clusters may share a root on purpose.

The Job is no Helm hook. With `--wait`, those run once the pods are ready, and no coordinator is ready before init.

## Keys

Helm makes them, so that one command is enough. A Job could instead, but would need rights to write Secrets. The price is that a tool which only renders would make new keys each time, so the chart refuses such tools unless the keys are the user's own.

A wrong guess: the workers' secret was at first random, and was kept while its name stayed the same. The test installed once with another name and then went back, and the cluster refused the name for good, since it knew another secret for it. The secret is now a hash of the name and a kept seed.

Nodes poll their folder of keys, since a mounted Secret changes by a moved link. They take a folder only once it has been the same twice, and only whole. Clients read their roots at each handshake, which needs no goroutine.

## Testing with no container engine

Rendering the templates would have checked only syntax. So the real API server, scheduler and controllers run, and a stand-in for the kubelet gives each pod a network namespace and the image's files.
That takes about two minutes on four cores, after the build. It needs root, so `.ci/run` runs it only when it is named.

Autoscaling is off by default because an autoscaler whose metric is missing does nothing but report errors.

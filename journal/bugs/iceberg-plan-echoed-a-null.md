# A plan echoed a null that pyiceberg cannot read

**Found by** a model. A planned scan with `< inf` raised TypeError. No release had this.

**Cause.** pyiceberg sends an infinity as a null, and each task repeated the filter.

**Fix.** Such a filter is repeated as "null or not null". The sign is lost, so the true filter cannot be sent, and with none pyiceberg would count whole files. An engine that sends a null must apply its own filter, as pyiceberg does.

**Test.** `TestAPlanRepeatsNoComparisonWithNull`.

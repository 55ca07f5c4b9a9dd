-- A reader finds an article helpful, or not, which reorders its tenant's searches.
\set n random(0, 999999999)
UPDATE article SET helpful = 0.99 * helpful + 0.01 * chance(:n, 70)
WHERE (tenant, slug) = (tenant_of(holder(:n)), 'kb-' || holder(:n));

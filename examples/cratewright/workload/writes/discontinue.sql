-- Soft deletes a product, or restores it.
\set n random(1, 1000000000)
UPDATE product SET deleted_at = CASE WHEN deleted_at IS NULL THEN now() END, updated_at = now()
WHERE id = key('prod', store_at(draw(:n, 70)), :n % products(store_at(draw(:n, 70))));

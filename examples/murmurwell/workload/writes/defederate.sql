-- Suspends every account of the largest remote server, or restores them.
UPDATE accounts SET suspended_at = CASE WHEN suspended_at IS NULL THEN now() END, updated_at = now() WHERE domain = 'server1.example';

SET maintenance_work_mem = '512MB';

CREATE INDEX ON crew (person_id);
CREATE INDEX ON permit (person_id);
CREATE INDEX ON site (org_id, name);
CREATE INDEX ON inverter (site_id, serial);
CREATE INDEX ON inverter (org_id, celsius DESC);
CREATE INDEX ON alarm (org_id, raised_at DESC) WHERE cleared_at IS NULL;
CREATE INDEX ON alarm (site_id);
CREATE INDEX ON note (site_id, made_at DESC);

VACUUM ANALYZE;

CREATE INDEX ON clinic (chain_id);
CREATE INDEX ON team_member (staff_id);
CREATE INDEX ON team_clinic (clinic_id);
CREATE INDEX ON patient (clinic_id, family_name);
CREATE INDEX ON visit (clinic_id, starts_at);
CREATE INDEX ON visit (staff_id, starts_at);
CREATE INDEX ON visit (patient_id, starts_at);
CREATE INDEX ON note (patient_id, written_at DESC);
CREATE INDEX ON notice (chain_id, posted_at DESC);

VACUUM ANALYZE;

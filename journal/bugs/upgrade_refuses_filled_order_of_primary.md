# After the upgrade from 0.2.0, a filled FIX order was refused

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** a standby engine had confirmed the fill under 0.2.0. After the upgrade, the primary's resend of the order got 380=4.
- **Cause:** a checkpoint of 0.2.0 was taken to omit only requests below its confirmed number, which holds for one engine.
- **Fix:** it omits requests under every number, up to 4 minutes [after the upgrade](first_reset_after_upgrade_withholds_refusals.md).
- **Cost:** a request that is lost until then gets 380=0 instead of a refusal, so the member must ask for its status.
- **Test:** `refuses_no_order_whose_report_a_second_engine_has_confirmed_before_an_upgrade` in `lotus-fix`.

//! The Python client, whose own tests start clusters with this build.

use crate::common::LOTUS;
use lotus_testing::{create_python_command, run_tool};

#[test]
fn python_client_passes_its_tests() {
    let mut command = create_python_command();
    command.args(["-m", "pytest", "--quiet", "--tb=short", "python"]);

    run_tool(command.env("LOTUS_EXECUTABLE", LOTUS));
}

//! Forwarding for applications that wrap another.

/// Implements each method of [`Application`](crate::Application) that involves no connection's state,
/// by calling that of a wrapped application. Use it inside `impl Application`.
///
/// The argument is the body of a `match self`: each arm binds the wrapped application, as in
/// `delegate_worker_methods!(Self { inner, .. } => inner)`.
#[macro_export]
macro_rules! delegate_worker_methods {
    ($($pattern:pat => $inner:ident),+ $(,)?) => {
        fn unread_input_timeout(&self) -> ::std::time::Duration {
            match self { $($pattern => $inner.unread_input_timeout()),+ }
        }

        fn flush(&mut self) {
            match self { $($pattern => $inner.flush()),+ }
        }

        fn report_metrics(&self, metrics: &mut $crate::Metrics) {
            match self { $($pattern => $inner.report_metrics(metrics)),+ }
        }

        fn build_version(&self) -> Option<String> {
            match self { $($pattern => $inner.build_version()),+ }
        }

        fn is_idle(&self) -> bool {
            match self { $($pattern => $inner.is_idle()),+ }
        }

        fn list_dependencies(&self) -> Vec<String> {
            match self { $($pattern => $inner.list_dependencies()),+ }
        }

        fn check_dependency(&mut self, dependency: &str) -> Result<(), String> {
            match self { $($pattern => $inner.check_dependency(dependency)),+ }
        }

        fn checks_dependencies_in_restore(&self) -> bool {
            match self { $($pattern => $inner.checks_dependencies_in_restore()),+ }
        }

        fn settings_reloader(&self) -> Option<$crate::SettingsReloader> {
            match self { $($pattern => $inner.settings_reloader()),+ }
        }

        fn handle_removed_nodes(&mut self, server_ids: &[$crate::ServerId]) {
            match self { $($pattern => $inner.handle_removed_nodes(server_ids)),+ }
        }

        fn supports_replication(&self) -> bool {
            match self { $($pattern => $inner.supports_replication()),+ }
        }

        fn uses_groups(&self) -> bool {
            match self { $($pattern => $inner.uses_groups()),+ }
        }

        fn handle_delivery(&mut self, message_id: $crate::MessageId, delivery: $crate::Delivery) {
            match self { $($pattern => $inner.handle_delivery(message_id, delivery)),+ }
        }

        fn wake_descriptor(&self) -> Option<::std::os::fd::BorrowedFd<'_>> {
            match self { $($pattern => $inner.wake_descriptor()),+ }
        }

        fn next_batch_time(&self) -> $crate::Instant {
            match self { $($pattern => $inner.next_batch_time()),+ }
        }

        fn min_drain_duration(&self) -> ::std::time::Duration {
            match self { $($pattern => $inner.min_drain_duration()),+ }
        }
    };
}
